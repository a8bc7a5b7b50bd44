# Quick BFD, and the neighbor as a witness

## The problem

A customer's provider often cannot see its backup, so traffic moves only when the provider withdraws. That took 0.9 s, or 1.9 s in a one-way cut. The wait is there because a stalled host looks like a cut link, and because a withdrawal hurts a customer that has no other provider.

## The options

| design | outcome |
| --- | --- |
| BFD alone at 20 ms | An earlier prototype had 216 false suspicions in 30 s when all links stalled for 0.2 s |
| 20 ms and one probe, and fall back after a stall | In that prototype, the first stall after a calm time still withdrew routes. It also withdraws a single-homed customer for every blip |
| **20 ms, and act early only on the neighbor's own report** | Chosen. A stalled host cannot report, and the report says whether the customer has another provider |

So the quick pace decides nothing alone. Without a witness, a link is suspect after 0.3 s of silence as before. Earning the pace then only limits its cost, and no promise rests on it.
The report is the existing LOSS, sent earlier. The pace is offered as 19.9 ms, which no setting can be, so neither needs a feature bit.

## What it gains

A customer has two providers under one upstream, on links of 10 ms each way. Cells are seconds of lost packets to it, on three cores of a busy virtual machine. "Before" is 3a5d69de. Single figures are one run.

| | before | now |
| --- | --- | --- |
| a cut | 0.85 | 0.16–0.18 (3 runs) |
| the same, packets from it | 0.35 | 0.17–0.18 |
| a one-way cut, either way | 1.93 | 0.16–0.18 (4 runs) |
| a cut after two blips | 0.84 | 0.17 |
| a cut, with an aggregate as the backup | | 0.18 |
| 20 s of 0.5 s down and 0.5 s up | 10.0 | 0.84 |
| 24 s of 3 s down and 3 s up | 2.77 | 1.10 |
| single-homed, 20 s of 2 s down and 2 s up | 10.89 | 10.80 |
| single-homed, 20 s of 0.4 s down and 2 s up | 3.59 | 3.60 |
| a cut, with BIRD as the upstream, which passes no report | | 0.90 |

The witness alone, on a link that has yet to earn its pace again, left up to 0.46 s of an outage of 3 s. The pace alone, where no report passes, gains nothing: see the last row.

| 24 routers, 1 to 40 ms, median of 3 | before | now |
| --- | --- | --- |
| an uplink's cut: packets lost for | 0.49 | 0.25 |
| a carrier's cut: the last route | 0.99 | 0.97 |
| its worst bystander loses packets for | 0.83 | 0.90 |

**A carrier's cut gains nothing.** A network that is cut off cannot be a witness, and for 0.2 s it cannot be told from a stall. Its customers also keep a provider's routes for 0.9 s.
That time runs from the last BFD packet, which is now more recent, so it ends about 0.07 s later. In one round that was examined, 19 flows of 22 were back within 0.57 s. The other three came from one member, and why they waited was not traced.

## Calm

| 12 routers, 72 ends | suspicions | ms of processor time a second, each daemon |
| --- | --- | --- |
| at rest, 25 s | 0 | 7.2, against about 1.6 at 170 ms |
| 1% loss for 200 s, which is four hours of one end | 0 | 7.7 |
| all links stall for 0.2 s in every 1.7 s, from the quick pace, 25 s | 0 | 4.2 |
| a busy process and 200,000 routes that come and go, 25 s | 0 | 17 |

A crowded mesh must not pay that. Stalls do not reveal one, since 75 idle daemons on a core rarely wait 40 ms. The host's idle time would, but it also falls on a router that merely forwards. So the daemon counts the processes of its name that share its cores.
With 100 routers on three cores, an end sent 6.6 packets a second before and 6.5 now, and a carrier's cut took 0.97 and 0.93 s. Daemons in separate containers cannot see each other, and only their stalls slow them down.

## Wrong guesses

Both were found by reading, and each has a unit test.

- **A report is no proof at the moment it arrives.** When every link stalls, the reports wait in the same queues as the probes, and arrive half a round trip before the answers. So the probes must stay unanswered for one more round trip.
- **One round trip is not enough for a probe.** Linux delays an acknowledgement by 40 ms, so a filter on BFD could have made both ends report and then believe each other. The verdict now waits that out, which costs a one-way cut 0.03 s. The report does not, since by itself it changes no route.
