# Reading the new code against its sources

The code added between 5153fae and 7794685 was read, by a model that had not written it, beside the RFCs' own text and
Linux's `net/ipv4/nexthop.c`. It found two faults, and five departures that [the manual](../docs/standards.md) did not list.

## The faults

**A latch did not move the host's own connections.** Linux looks up the route of each forwarded packet, but a connected socket keeps
its route until the cache is flushed or the nexthop object under it is freed. The group's one bucket belonged to the shared member,
so removing the latch freed nothing that a socket used. With `ip` alone on Linux 7.3, a connected UDP socket went:

| the bucket belongs to | after the latch is removed | after another route is rewritten | after its own is |
| --- | --- | --- | --- |
| the shared member, IPv4 | the dead way | the dead way | to the backup |
| the shared member, IPv6 | the dead way | to the backup | to the backup |
| **the latch, both families** | to the backup within 50 ms | | |

So such a socket could wait for the rewriting, which takes 2 to 6 s with a full table. On a router that carries traffic, the first rewritten
route that had been looked up flushes the cache, and no test saw it because the tests look up every route. The weights 2, 3 and 4
work in either order, so the latch now stands in the middle. The price is that after a lost neighbor these sockets move when its
latches are removed, in the batch after the failover. That delay was not measured with a full table.

**BFD sent a new multiplier only once to a neighbor in demand mode.** RFC 5880 §6.6 asks for a Poll whenever a packet's contents
change in that mode. Reloads can now change a running session's times, and only a new interval began one.

## The departures

The ranking of a suspect link's routes, Cease 6/1 for too many origins, a route server that passes on NO_EXPORT, router solicitations
on unnumbered links, and two Polls within one round trip.

## What was read

| source | against | outcome |
| --- | --- | --- |
| RFC 5492 §3 to §5 | the private capability, and the retry without it | as listed |
| RFC 8654 §3 to §6 | framing, and when catalogs may be used | agrees |
| RFC 7606 §3, §5.2, §7.2 | catalogs' records, bodies and specimens | agrees. A faulty record resets the session, as its prefixes cannot be known |
| RFC 4271 §6.5, §6.7, §9.1.2.2 | the hold timer, the limit on origins, the decision | the first two departures |
| RFC 9234 §5 | import and export, with tails and blackhole requests | agrees |
| RFC 7947 §2.1, §2.2; NO_EXPORT in RFC 1997 | what a client is sent | the third |
| RFC 5880 §6.5, §6.6, §6.8.3, §6.8.4, §6.8.10 to §6.8.12; RFC 5882 §3.2, §4.2 | new times on a running session, and the wait for a rival daemon | the fault above, and the last departure |
| [the specification of catalogs](../docs/catalogs.md) | the readers of records and bodies, naming, fetching and their limits | agrees |
| Linux's resilient groups: rebalancing, migration, removal and replacement | the weights, the idle timer, each order of removal, and a latch's new gateway | the fault above. Otherwise each order leaves the bucket with the right gateway |

Not read against a source: RFC 4861, whose departure is from its section on router discovery as remembered; RFCs 4486, 7999 and 8326; the TCP code behind
`back_off.cpp`; BFD's connected sockets; and the RPKI wait after a start. The table, twins, bundles and the holds have no outside source, and were not reviewed here.
