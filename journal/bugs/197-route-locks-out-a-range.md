# A learned route can keep a range's caller out

**Found by.** A model testing the kernel's table.

**How it showed.** A neighbor announced a server's /32 within `range`, before the server had called. Our SYN-ACKs followed it, and
the server never got a session.

**Cause.** Only the addresses of known neighbors are guarded.

**Fix.** None. **Still open.** Give such a neighbor an `address`, or reject the range's prefixes on import.

**Test.** `tests/system/kernel/test_route_locks_out_a_range.py`. It is expected to fail.

**Cost.** None.

**Failed attempts.** Refusing every learned route within a range cannot be told from breaking it: servers announce service
addresses of the subnet that they call from, by the same UPDATE. A listener bound to the link, as for
[94](094-one-address-on-two-links.md), does not help where the route's gateway is on that link, as it is here. Linux tells of a
caller only once the handshake is complete. Routes wider than the range are dealt with in
[74](074-blackhole-of-a-distant-neighbor.md).
