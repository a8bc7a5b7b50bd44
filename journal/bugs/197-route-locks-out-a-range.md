# A learned route can keep a range's caller out

**Found by.** A model testing the kernel's table.

**How it showed.** A neighbor announced a server's /32 within `range`, before the server had called. Our SYN-ACKs followed it, and
the server never got a session.

**Cause.** Only the addresses of known neighbors are guarded.

**Fix.** With `[fib]` and a range, Linux is asked each second for unfinished handshakes whose SYN-ACK it has had to repeat (`sock_diag`). If the host's own way to such a caller is
on a link, and somebody there claims the address by ARP or NDP, that one address gets a route onto the link, until 10 s after its last call. A learned route for just that address is left out
meanwhile, and still announced. So a forged SYN at worst sends an address's packets to the host that holds it. With a `password` the SYN is proof enough, and the caller may be behind a gateway.

**Still open** for a caller behind a gateway, without a password. Nothing there shows that the call is real, and a forged SYN would take any service address of the range off its route.
A rule for our TCP port alone would be harmless, but needs a second table with copies of the host's routes, and was not built. A caller whose address is blackholed stays out too.

**Test.** `tests/system/kernel/test_route_locks_out_a_range.py`. It first asked that the route be refused before anyone called, and now has a real caller. Its last case is expected to fail.

**Cost.** A walk of Linux's table of connections each second while there is a range, and two more descriptors with `[fib]`. Such a caller waits about 3 s.

**Failed attempts.** Refusing every learned route within a range cannot be told from breaking it: servers announce service
addresses of the subnet that they call from, by the same UPDATE. A listener bound to the link, as for
[94](094-one-address-on-two-links.md), does not help where the route's gateway is on that link, as it is here. `SO_DONTROUTE`
on the listener would lock multihop callers out. Routes wider than the range are dealt with in
[74](074-blackhole-of-a-distant-neighbor.md).
