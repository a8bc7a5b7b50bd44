# A /32 on an unnumbered link became the next hop of every IPv4 route

**Found by.** A model testing the set-ups that operators of other daemons have.

**How it showed.** The neighbor rejected them all, or sent them to its default gateway.

**Cause.** The lowest address of the interface was taken, whatever its length.

**Fix.** On the session's link, addresses with a subnet come first, in both families. An IPv4 /32 there is used only if the
neighbor takes no IPv6 next hop. On a loopback, the address that the configuration names as ours comes first: the identifier or `[fib]`'s
`source`. Then comes the one in use, then a `local_address`, and then the oldest, since a service's address is added after the router's. An IPv4 /32 that is not so
named comes after an IPv6 next hop that the neighbor takes.

**Test.** `tests/system/field/test_host_address_as_next_hop.py`.

**Cost.** Between IPv6 loopbacks with RFC 8950, IPv4 routes get an IPv6 next hop unless the IPv4 address is so named. An anycast address that is older
than the router's, where neither is named, is still taken; nothing on the host tells them apart.
