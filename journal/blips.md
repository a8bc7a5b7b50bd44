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
| spare any link only when a search has found no other way | Built first. It broke the second and third aims in [five ways](#what-the-first-rule-got-wrong) |
| **spare every link, except to a customer that is known to be multi-homed** | Chosen |

There are two ways to know. The first two withdrawals are an experiment that was being made anyway: a hidden backup shows itself within a round trip. It goes again when the link is back in use, so the table is searched just before that, and again at the third outage.

The table shows nothing if the blips were too short to withdraw, or if the backup is never exported to us, as when the upstream is a peer of both providers. For those cases the customer's own [report of the loss](flooding-losses.md) says whether it has another provider.
Each router of its AS can set that flag as the report passes, so the two providers may be on different routers.

All cells below are seconds of lost packets, on links of 10 ms each way. Each is one run on a busy host, unless it gives a range.

## What the first rule got wrong

It took any hint for another way, and withdrew once to find out if it had none.

| case | its mistake | e0211dd8 | first rule | now |
| --- | --- | --- | --- | --- |
| single-homed; two blips of 0.6 s and three of 2 s | it withdrew to find out | 7.3 | 8.0 | 7.3 |
| single-homed, and its provider takes only a default; six outages of 2 s | the default counted as a way to the customer | 12.3 | 13.1 | 12.5 |
| single-homed with a peer; the same | its report arrived through the peer, which its traffic cannot | 12.4 | 13.9 | 12.8 |
| single-homed with a multi-homed customer; the same | one prefix spoke for all | 12.3 | 14.6 | 12.4–13.1 |
| a site whose second provider sends only a default; the same | it withdrew the first one's table six times, and not twice | 9.8 | 5.3 | 9.8 |

The last row counts packets from the site, and there the first rule lost fewer. That gain was given up, because a full table would be withdrawn and sent again at every flap.
In every row, the routes are now withdrawn as often as by e0211dd8.

## What it gains

A customer has two providers under one upstream. Cells count packets to it.

| | e0211dd8 | now |
| --- | --- | --- |
| a cut after two blips of 1.5 s | 7.4–9.0 | 0.9–1.4 |
| the same, with an aggregate as the backup | 7.0 | 1.0 |
| the same, with BIRD as the upstream | 8.1 | 1.0 |
| the same, with an upstream that is a peer of both providers | 7.6 | 0.9 |
| the same, all cut in one direction | 8.7 | 2.0 |
| a cut after two blips of 0.6 s | 6.7–8.8 | 0.9 |
| 42 s of 3 s down and 3 s up | 17.0 | 2.8 |
| the same, with an aggregate as the backup | 18.1 | 6.5 |
| the same, with an upstream that is a peer of both providers | 17.1 | 7.4 |
| 39 s of 1.5 s down and 1.5 s up | 17.1 | 2.4 |
| 100 s of 2 s down and 2 s up | 47.8 | 2.9 |
| 40 s of 0.5 s down and 0.5 s up | 20.0 | 20.2 |

## What is left

- Every withdrawal on a distant link still waits for 0.9 s of silence. So faster flaps gain nothing, and a customer whose backup is an aggregate, or never reaches us, pays that for each flap.
- If no report can reach us, as with BIRD in between, and the table has shown no backup, a cut after blips still loses 8 to 9 s. The first rule gained where the blips were short, but it could not tell that customer from a single-homed one.
- A link that stays suspect is reported only once, and the report counts for a minute. So where the backup never reaches us, 100 s of flapping lost 31 s, against 48 s before.
- A customer whose two providers' links flap together pays for every return: eight outages of 2 s cost 18.1 s, against 16.6 s before. So does one that has lost its second provider in the last minute.
- A network that dies after blips stays until the hold timer at its customers and peers.
- The search reads the table's rows in one turn, until it has seen all the customer's prefixes or one without a backup. It was not timed with a full table and many flapping customers.

The prototype also kept a fallback under a blame from counting as a lockstep. That was left out: no run above needed it, and false blames could then have switched off the only cure for a lockstep.
