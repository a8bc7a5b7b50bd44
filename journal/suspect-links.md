# Suspect links

**The problem.** By default nine of the ten seconds after a cut were waiting. A link should be out of use in half a second,
on a host with 75 daemons a core, yet never when it works: not at 1% loss, not when BFD is filtered, not when a daemon is paused.
[The manual](../docs/links.md) has the result and its figures.

## The evidence

The odds are computed, for one end in an hour at 1% loss each way and 40 ms.

| design | detection, s | false suspicions | why not |
| --- | --- | --- | --- |
| BFD alone, 300 ms x 3 | 0.9 | 0.015 | slow. Like every row without TCP, it takes a filter or a pause for a cut |
| BFD alone, 170 ms x 3 | 0.5 | 0.03 | the same, and a hundred links would have three an hour |
| BFD alone, 100 ms x 5 | 0.5 | 0.000004 | measured at 1.4 times the processor time |
| BFD, then rapid Polls | 0.5 | negligible | RFC 5880 §6.5 forbids extra packets, and every packet would have to wake its reader |
| TCP's own resending of a keepalive a second | 1.8 | 0.03 | three tries are too few |
| **the same with probes** | 1.7 | 0.002, from 25 in 20 link-hours at 5% | chosen where there is no BFD |
| **an overdue BFD packet, then probes** | 0.5 | under 0.00001; none in 20 link-hours even at 5% | chosen |

Only the last two were built. They share one proof, an unanswered TCP, so the awkward cases need no rules of their own: whatever
silences BFD, a probe gets its answer from the neighbor's kernel. The price is that a paused daemon is not stepped around. Its kernel
still forwards.

RFC 4271 allows one KEEPALIVE a second, which is one try. But every message begins with sixteen bytes of 0xff, so those can
leave early, one to a segment. BIRD and FRR accept that, as any reader of a stream must.

After a one-way cut the end that still hears is the one whose traffic is lost. The deaf end sets Poll in its regular packets, and
that counts as a missed packet at the other.

## The roofline

A watch needs one packet each way for each link, and one wake-up for each daemon, in every interval. With six neighbors at 170 ms
that is 7 wake-ups, 42 packets and 63 system calls a second, which is what the thread does. With cold caches a wake-up costs about
three packets, so `sendmmsg` would save little, and was not built. Processor time above that of a daemon without any watch, in three runs:

| design | a packet is missed within, s | BFD's wake-ups | ms a second |
| --- | --- | --- | --- |
| 0.1.0: every packet wakes, 300 ms | | 17 to 24 | 1.5, 3.2, 3.6 |
| lazy reading, and a wake-up when a packet is due, 300 ms | 0.30 | 15 | 1.4, 3.3, 2.5 |
| **wake only to send, 170 ms** | 0.32 | 7 | 1.3, 2.4, 2.0 |

The second was meant to wake once an interval. But with several neighbors, one of them is always nearly due.

The notice was later brought forward by a second wake-up, [at most 60 ms after a packet is overdue](repair-cost.md#what-each-change-gained).

## What failed

- **Suspecting a silent TCP even while BFD is heard,** after 2 s. A starved process that holds its socket's lock keeps the kernel from
  acknowledging: the history check's relay drew a false suspicion in that way, without BFD. So a heard BFD now outweighs TCP. Where there
  is no BFD, the risk remains.
- **Nice -20 for default BFD.** At 400 daemons a core it took 43% of the processor, and healthy sessions expired.
- **Short time slices for the main thread while it probes** ([the patch](experiments/prompt-probes.patch)). At 75 daemons a core the median detection of a carrier's
  cut went from 0.50 to 0.46 s. At 100 it went from 0.52 to 0.50 s, and cut-to-clean was no better. The machine was noisy.

## Cuts that were missed

| the history check saw | the cause |
| --- | --- |
| a link in use for a whole hold time, cut in a flood | with less than a segment of window left, bytes in flight passed for a closed window. TCP resends those, and sends no window probe. A first guess had blamed the check's relay |
| 3.3 s for a one-way cut, 12 ms after the session opened | BFD was up at one end only, or its first Poll was never answered. Either way the heartbeat counted as heard until the deaf end timed out |

Both were found by reading and reproduced in unit tests. The records did not show the window or BFD's state.

## Beside other writers of routes

Two runs of the benchmark of cuts missed, while the machine ran other network tests, which share the kernel's lock for route changes. Packets took up to 2.9 s to
move and 4.7 s to return, and six series were abandoned when they did not do so in time. In the run that recorded it, the
router itself had suspected a Kestrel's link within 0.58 s every time.

## Congested paths

A dense cold start on 12 small machines drew 410 false suspicions. To reproduce that, two labs with `--hosts` ran in two namespaces on two cores each, with 170
daemons in the dense shape and the realistic table. A tunnel joined them: 40 ms, 0.1% loss, 400 Mbit/s, 400 ms of queue, and TCP with BBR. With packets
of 60 KB it dropped up to a quarter of them for 15 to 20 s. With 9 KB the queue filled, and in the run whose counts were read nothing was dropped.

| the wait, each including the last | false suspicions at 60 KB | at 9 KB |
| --- | --- | --- |
| one slow round trip | 177, 124; 146, 173, 323 | 14 |
| more while BFD rests, or while the neighbor is heard | 30 | |
| more after a false alarm | 3, 2 | 12, 2 |
| **congestion counts from 0.16 s, not 0.28 s** | **4; 3, 6, 9** | **4** |

Two thirds had come while BFD rested, when one late packet is an alarm for a second. What remains is a queue that grows before TCP has timed it.
Only a longer wait on every distant link would remove that, and would triple the time to notice a plain cut.

On the 12 machines, a dense cold start went from 135 false suspicions to 1, and reset no session.

At 60 KB sessions also reach their hold time, in the flooded direction. In the three side-by-side pairs, after the semicolons above, 10, 9 and 1 fell with the old wait, and 22, 15
and 14 with the new. So the longer wait makes that worse, probably since false suspicions had thinned the flood. Hundreds of connections that each resend 60 KB a second
nearly fill such a tunnel by themselves. At 9 KB no session fell in four runs. `TCP_MAXSEG` could impose that size, at the price of more packets on such tunnels; it was not built.

## The return

BFD's return says nothing of the withdrawals that wait in the neighbor's TCP, so a link returns a second after *TCP* answers, and
`TCP_RTO_MAX_MS` makes a second enough between Kestrels. [back-off.md](back-off.md) has what that cap costs.

## What a wrong suspicion costs

At first a suspect link lost all its routes, since a last resort would keep a dead member in the mesh for the whole hold time. That weighed how often
a suspicion is wrong, but not its cost to a prefix with no other way. On a site's only link, `links blips` lost these seconds in two minutes:

| blips | dark | every suspicion withdraws: with BFD, without | **only a proven cut does** |
| --- | --- | --- | --- |
| 0.3 s every 5 s | 7.3 | 108.4, 8.6 | 7.8, 7.3 |
| 2 s every 6 s | 40.1 | 115.7, 115.8 | 41.1, 40.2 |
| 3 s every 15 s | 24.1 | 39.0, 37.5 | 25.5, 24.1 |
| 3 s every 31 s | 12.0 | 19.6, 18.1 | 14.3, 12.0 |

So a suspect link's offers now only rank last, and are ineligible only while BFD, TCP and the neighbor's bytes all say that it is cut.
A dead member leaves as quickly as before. With 200 daemons, 50,000 prefixes and churn, two runs of each build in turn had 12 cuts each: detection took 0.35 to 0.40 s before
and 0.33 to 0.40 s after, and a carrier's cut was clean in 0.46 to 0.54 s before and 0.48 to 0.54 s after. The alternatives below were reasoned about, not built.

| choice | chosen | why not the other |
| --- | --- | --- |
| what flapping is | a third outage in a minute. A return costs about 0.6 s, and two fit a tenth of a minute even at 3 s each | with the second, one blip would keep a member that then dies in the mesh until the hold timer |
| delayed acknowledgements | another make's only routes get RFC 1122's 0.5 s | for everyone, that would nearly double the time for a dead Kestrel. At 170 ms its next BFD packet comes before the verdict anyway |
| a route server's own port | it probes every client, and needs answers from half | counting overdue BFD fails at the first verdict, when many are not yet overdue, and says nothing of clients without BFD |
| a silent route server | its clients prefer other ways, and withdraw nothing | ignoring it would leave traffic on a client's own dead port for the hold time |
| the kernel | the next hop leaves its groups, and keeps the object of the routes without a backup | removing both objects, as for a cut, drops those routes until they are written again |

Two providers that both doubt one customer each prefer the other's route, which only one can have. A story in the simulator checks that they come to rest.

Ranking last was first done before all other steps. Then a made-up default or a client's route, which carry no traffic, would have displaced a route that does. And the simulator's
route-server seeds 1063 and 1104 found clients that were left without a route that had returned as a last resort, since any offer with a deadline counted as lost.

## Another daemon's port

A port that is shared gives each packet to only one of its owners, and two speakers at one address upset each other's sessions. So default BFD
binds alone or not at all, and only then sets `SO_REUSEADDR`, which lets a later BIRD or FRR bind. Every 2 s it tries a second socket
of its own beside the first, and leaves if that fails. FRR under the same user slips through, since its socket has the same options as ours.

## A slow handshake

The history check's seed 515 had a link suspected 5.5 s after its cut, on a connection made just as a carrier returned. Between two namespaces, a SYN that waited
2 s for ARP left TCP's slow round trip at 6.2 s, and eleven exchanges later it was still 3.5 s. The wait had no other bound. It now takes at most 2 s of that
estimate, unless there is a second sign of congestion. The congested paths above were not measured again with this bound.

## Long outages are no flapping

A link's third outage in a minute kept its only routes until the hold timer. A lab run that cut one link three times, for 5 s each, was then clean after 8.9 s
where version 0.2.0 took 0.5. So an outage of over 4.5 s now clears the count: withdrawing was right then. The blips that the rule is for last up to 3 s.

## An alarm that TCP confirms late

BFD raises its alarms in a cut's first second. If the outage that they began was over before the link fell wholly silent, nothing began another, and the only routes stayed until the hold timer.

| what ended it | seen in |
| --- | --- |
| the neighbor's bytes, when one direction was cut seconds before the other | history seed 9901 |
| the neighbor's closed window, behind which TCP awaits no acknowledgement until three window probes have failed | `test_blips.py`, at 7794685. A member that dies on a saturated machine often has one, which would explain why some left only at the hold timer |

An alarm now stands until BFD is heard or TCP delivers something, and a suspect link that is quiet for 1.5 s under it has a new outage. Keeping the first outage open
was not built: a link that carries a keepalive now and then would have been cut and restored without end, where new outages count as flapping.

## Who is a Kestrel

A Kestrel acknowledges probes promptly, survives the end of its BFD, and may be starved for 8 minutes. That was first concluded from its offer of catalogs, so version 0.2.0 counted as another make:
in a mesh that was being upgraded, a dead neighbor's only routes stayed about 0.35 s longer. Any version of the capability now counts. A route server and a neighbor with
`route_groups = false` send none. The first loses nothing on this count, since its silence withdraws no route; the second still costs that delay.
