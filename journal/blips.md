# A cut after blips

## The problem

A link's third outage in a minute withdrew nothing, [to spare a site's only link](suspect-links.md#what-a-wrong-suspicion-costs) the cost of each return. That took "we have no backup" for "there is none".
But an upstream that prefers our route never shows us its backup. So a dual-homed customer lost packets until the hold timer.

## The options

Three things were wanted: no withdrawal is delayed, a single-homed customer is no worse off, and a provider's table is not sent again after every outage. The first contradicts the others, unless the router knows which case it is in.

| option | outcome |
| --- | --- |
| delete the rule | An earlier prototype did, with BFD kept up through short cuts to make returns cheap, and a single-homed customer lost 15.5 s where it had lost 15.3. Without that BFD, each return costs up to 0.6 s. Either way a provider's table is withdrawn and sent again at every flap |
| withdraw always, and announce the route again if no backup comes | Not built. It announces a dead route, and a real death then makes three waves |
| have the customer say whether it has another provider | Not built. Another make cannot, and one router of several does not know |
| **spare a link only when no other way has been found** | Chosen |

The first withdrawals are an experiment that was being made anyway: a hidden backup shows itself within a round trip. It goes again when the link is back in use, so the table is searched just before that, and again at the third outage.
Blips too short to withdraw anything prove nothing, so the next long outage makes the experiment. A provider hides no backups from us, and needs none.

The table cannot show a backup that is never exported to us, as when the upstream is a peer of both providers. But then the customer's own [report of the loss](flooding-losses.md) reaches us by that way, which is proof enough.

## What it gains

A customer has two providers under one upstream, on links of 10 ms each way. Cells are the seconds for which packets to it were lost, in one run each.

| | e0211dd8 | now |
| --- | --- | --- |
| a cut | 0.92 | 0.95 |
| a cut after two blips of 1.5 s | 7.0 | 0.88 |
| the same, with an aggregate as the backup | 7.9 | 0.94 |
| the same, with BIRD as the upstream | 7.1 | 0.85 |
| 40 s of 3 s down and 3 s up | 16.8 | 2.8 |
| the same, with an aggregate as the backup | 16.9 | 6.3 |
| the same, single-homed (21 s dark) | 21.5 | 21.3 |
| 40 s of 1.5 s down and 1.5 s up | 17.7 | 2.6 |
| 40 s of 1.5 s down and 2 s up, single-homed (18 s dark) | 19.1 | 18.9 |
| 40 s of 0.5 s down and 0.5 s up | 20.0 | 20.0 |

The second column has the questions and the flood too, which play no part with BIRD as the upstream.

## What is left

- Every withdrawal on a distant link still waits for 0.9 s of silence. So faster flaps gain nothing, and an aggregate's customer pays that for each flap.
- A network that dies after blips stays until the hold timer at the neighbors that have no other way. If such a neighbor has a multi-homed customer, that customer loses packets as before.
- A single-homed customer whose first outages were too short for a withdrawal pays for one return that it was spared before.
- A site whose second provider sends only a default route now withdraws the first one's table at every outage, since that moves its traffic.

The prototype also kept a fallback under a blame from counting as a lockstep. That was left out: no run above needed it, and false blames could then have switched off the only cure for a lockstep.
