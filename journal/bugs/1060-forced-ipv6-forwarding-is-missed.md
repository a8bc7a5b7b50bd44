# 1060: A host that forwards IPv6 by `force_forwarding` offered no transit

With `net.ipv6.conf.all.forwarding = 0` and `force_forwarding = 1` on its interfaces, Linux forwards, but Kestrel withdrew every IPv6 transit route.

The code expected the value in netlink's `RTM_NEWNETCONF`. Linux 7.3 sends that message when the setting changes, but neither it nor a dump has the value.
Kestrel now reads the interface's file in `/proc/sys` whenever such a message, or one about the link, arrives.

Test: `test_ipv6_forwarding_that_is_forced_on_one_interface_counts` in `tests/system/test_poor_links.py`.
