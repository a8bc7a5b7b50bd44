# A learned route can keep a range's caller out

**Found by.** A model testing the kernel's table.

**How it showed.** A neighbor announced a server's /32 within `range`, before the server had called. Our SYN-ACKs followed it, and
the server never got a session.

**Cause.** Only the addresses of known neighbors are guarded.

**First fix, since deleted.** With `[fib]` and a range, Linux is asked each second for unfinished handshakes whose SYN-ACK it has had to repeat (`sock_diag`). If the host's own way to such a caller is
on a link, and somebody there claims the address by ARP or NDP, that one address gets a route onto the link, until 10 s after its last call. A learned route for just that address is left out
meanwhile, and still announced. So a forged SYN at worst sends an address's packets to the host that holds it. With a `password` the SYN is proof enough, and the caller may be behind a gateway.

That left out a caller behind a gateway, without a password, and one whose address was blackholed. It cost a walk of Linux's connections each second, two timers, and about 3 s for the caller.

**Fix.** A table of our own has copies of the host's routes into the ranges, and an `ip rule` picks it for the host's own TCP packets from our listening port (`core/fib/caller_routes.hpp`).
A forged SYN moves no other packet, so nothing has to be guessed about the caller. Once it is a neighbor, it is guarded like any other.
The host's default beats only our routes that lead nowhere, since a reflector's clients may be reached by learned routes alone.

**Test.** `tests/system/kernel/test_route_locks_out_a_range.py`, with `rp_filter` at 0, 1 and 2.

**Cost.** A first rule makes Linux search its local and main tables apart. A UDP packet through three namespaces took 6.1 µs with no rule, 6.8 with one and 7.2 with both
(medians of 100 alternating runs, on a busy machine). So the rules exist only while a route of ours takes part of a range. 300,000 routes inside a range took 0.78 s of the routing thread, against 0.26 s before.

**Limits.** ARP has no ports, so `rp_filter` can still drop the ARP requests of a caller on our link. A range with over 4,096 routes of the host gets no copies. Neither has a test.

**A mark on the listener** was the plan. But `__fib_validate_source()` looks the caller up with the mark of its SYN, which has none, so `rp_filter` would drop the call. It does use the ports, swapped, since Linux 5.13.

**A wrong guess.** One rule with `iif lo` seemed enough, and failed 6 tests with `rp_filter`. Linux reads an incoming packet's ports only if a rule *without* `iif lo` asks for them.
Dropping `iif lo` would let anybody's packets from port 179 circle in our unused space. So IPv4 has a second rule, which does nothing.

**Failed attempts.** Refusing every learned route within a range cannot be told from breaking it: servers announce service
addresses of the subnet that they call from, by the same UPDATE. A listener bound to the link, as for
[94](094-one-address-on-two-links.md), does not help where the route's gateway is on that link, as it is here. `SO_DONTROUTE`
on the listener would lock multihop callers out. Routes wider than the range are dealt with in
[74](074-blackhole-of-a-distant-neighbor.md).
