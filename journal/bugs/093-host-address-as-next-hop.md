# A /32 on an unnumbered link became the next hop of every IPv4 route

**Found by.** A model testing the set-ups that operators of other daemons have.

**How it showed.** The neighbor rejected them all, or sent them to its default gateway.

**Cause.** The lowest address of the interface was taken, whatever its length.

**Fix.** On the session's link, addresses with a subnet come first, in both families. An IPv4 /32 there is used only if the
neighbor takes no IPv6 next hop. On a loopback, the address that the configuration names as ours comes first: the identifier or `[fib]`'s
`source`. Then comes the one in use, then a `local_address`, and then the oldest, since a service's address is added after the router's. An IPv4 /32 that is not so
named comes after an IPv6 next hop that the neighbor takes.

**Test.** `tests/system/field/test_host_address_as_next_hop.py`.

**Cost.** Between IPv6 loopbacks with RFC 8950, IPv4 routes get an IPv6 next hop unless the IPv4 address is so named.

**An anycast address that is older than the router's**, where neither is named, was still taken. Kestrel's own two ways to offer a service now tell it apart. An address that is announced with a
lease gives way at once, and is not taken again when the lease ends. One that `[[originate]]` names is passed over unless it is in use.

**Without any such sign,** no guess can be right. Take two hosts with the same two addresses on `lo`, added in the same order, and the same file. If the first address is shared with other hosts
in one network and the second in the other, both daemons see the same, and one must be wrong.

**Second fix.** A loopback's addresses are no longer ranked by age. Among several that nothing tells apart, none is taken, and the log says so. The session then uses its link's address, or RFC 8950, or is as one without an address of that family.
`listen` now names an address too, since `source` needs `[fib]` and `id` is only IPv4.

Taking an address only from the file was proposed. A loopback's only address is still taken, since otherwise nearly every iBGP mesh over IPv4 would have lost its IPv6 routes at the upgrade.
That is wrong if the only IPv6 address there is a service's.
