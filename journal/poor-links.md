# Poor links

## The problem

A link that half worked kept its traffic beside a healthy backup. Any acknowledgement ended an alarm, and nothing counted what was missing.
A provider that doubted a link told no other AS, so the upstream never turned to the customer's second provider. And the daemon never read `ip_forward`.

An earlier prototype marked such routes so that they ranked last everywhere. That lost reachability, wedged backups and sent providers' tables again. So the penalty here changes no business rule: a customer's routes are prepended, and only routes that go to customers alone lose preference.

## What it gains

A customer has two providers under one upstream, which prefers the first. Links take 10 ms each way, and real packets go every 5 ms. Cells are seconds of packets lost towards the customer.
Each is one run on a busy host, unless it gives a range. BFD ran at 170 ms.

| | e0211dd8 | 3a5d69de | now |
| --- | --- | --- | --- |
| 60 s of 3 s down and 3 s up | 25.7 | 2.8 | 1.4 |
| 60 s of 0.5 s down and 0.5 s up | 30.0 | 30.0 | 0.9 |
| 5% loss is avoided after | never | never | 3.7–8.9 s (4 runs) |
| 30% loss is avoided after | | | 0.6 s |
| a link that drops packets over 1,400 bytes | in use again after one reset | the same | avoided |
| `ip_forward = 0` on the provider, for 10 s | 10 | 10 | 0.02 |
| the cut of a BIRD customer without BFD | 6.3 | 8.4 | 0.9 |
| 30 s of 3 s down and 3 s up, single-homed | | 15.3 | 15.3 |
| 120 s of 10% loss that follows the load | | | 0.5, with three moves away and two back |

What is left of flapping is two detections, the first of which withdraws only after 0.9 s.

## Measuring loss

| option | outcome |
| --- | --- |
| gaps in the times of BFD's packets | Not built. A sender that stalls makes them |
| TCP's retransmissions | Not built. A quiet session sends one segment a second. More probes would queue behind each loss, with the routes, and a large one that is dropped would end the session |
| a serial in BFD's packets alone | Seven packets a second are 67 in 10 s. A rule that finds 5% in those would also fire at 1% every few minutes |
| **a serial, and probes while a sequential test is undecided** | Chosen |

The test is Wald's, of 5% against 1%. At 1%, one trial in e^18 ends in a false verdict, and an hour has a few thousand. At 5% a trial takes 440 packets on average, or about 2 s. Most of the rest is the wait for the first lost packet.
In virtual time, at least 196 of 200 links at 5% are found within 10 s, and ten hours at 1% find nothing. Between the two, a link may or may not be poor.

A busy host cannot make a gap in serials, except by letting its own socket overflow. Linux says so with each later packet (`SO_RXQ_OVFL`), and such a gap is skipped. A link whose BFD rests is not measured at all.

The first rule for sharing the eight places made a gauge pause for a second after its turn. With 40 neighbors that always asked, 16 then took all the turns. The one that has waited longest now goes first.

## Flapping

Calling a link poor at its first outage would delay every return by 15 s. At the third, flaps of 3 s and 3 s would be found only after 12 s. So the second counts if it begins within 10 s, and otherwise the third in a minute.
The penalty runs from the start of an outage, so that no slow return can stretch it past promise 3.

Outages are counted twice over, and never added up: by the router, from TCP's proof, carrier and BFD's resets, and by the gauge, from runs of four lost packets. The second finds flaps that are too short for a suspicion.

## The probations stay

The plan was to delete the ladder of probations (1, 1, 4 and 16 s). But prepending does nothing on an internal session, or where the provider's own backup is a peer's route, which a customer's route always beats.
There the ladder is all that keeps traffic off a flapping link, so it stays. Deleting it was not measured.

## Not forwarding

The first version refused a transit route only when it was encoded. The simulator failed 4 seeds of 30: catalogs were still named to the neighbor, and some routes stayed with it. The rule is now part of a route's audience.

## What is left

- Loss that follows the load moves a route away at most twice a minute, and back as often. Two changes a minute in all would need a cycle of 60 s, and the penalty may last only 45.
- Loss and large packets are not measured towards other makes, route servers, or Kestrels without catalogs.
- Traffic stays on a poor customer link if the only other way is a peer's or provider's route, or an aggregate. Only a withdrawal could move it.
- Internal neighbors are sent a poor provider's routes again with their new preference, once as the link becomes poor and once as that ends.
- A provider's route that has lost preference also loses to a customer's backup route of preference 80. That can wedge as in RFC 4264, just as a cut of that link would.
