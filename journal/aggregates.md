# Aggregates, standby routes and generated defaults

Seven of 25 public configurations needed an aggregate or a conditional route. Three things made them hard: a full table must not be walked for
each change, no neighbor may be left without a route, and routers whose conditions read each other's routes must settle on the truth.

## Following the table

`LearnedConditions` keeps one bit for each prefix that is a witness, and reads only the prefixes that changed. It follows offers and not only installed routes,
since our own route hides the learned one for the same prefix. A router without such tables has no observer.

## Hiding

Hiding is a first export rule, made at run time. Catalogs, ADD-PATH, `explain`, `plan` and upgrades all obey export rules already, so output did not change.
A new rule costs a walk, which is sieved. To spare it, the rule stays while nothing lies inside the aggregate. An aggregate that comes and goes with its last specific
then costs no walk, and a provider never sees the specifics for a moment at a start, which could pass its prefix limit.

The state is kept for each neighbor, so a stuck reader delays nobody else's hiding. The way back is shared, as the aggregate is one route: it leaves when output has settled, or after 2 s.
With a slow reader and many specifics, promise 2 therefore wins over the absence of a gap.

## Conditions that read each other

None of the rejected options was built. Each fails on a case that is now in `tests/sim/stories/aggregates_test.cpp`, or on an ordinary one.

| option | fails when |
| --- | --- |
| ignore only the table's own prefixes | a /16 and a /17 at two routers each count the other |
| ignore all routes of our own AS | the witness is a colleague's loopback; and a fabric has many ASes |
| ignore all conditional routes | a standby watches a primary that is conditional itself |
| know them by AGGREGATOR | other networks' aggregates are good witnesses, and one name cannot show a circle of three |
| **name the routers that a route rests on, as a path does** | somebody strips the communities |

A single aggregate whose ranges lie inside it adds no mark of its own, and only passes on its witness's. A circle of those is impossible, since each step shortens the prefix.
So the usual aggregate reaches the Internet with no community.

A missing route carries no marks, so `unless_learned` needs two more rules. Of several standbys for one prefix, the lowest router wins, without a timer.
Two routers that each yield to the other's prefix have two stable states, and swap in step for ever; a random pause of up to 2 s parts them.
The marks stop at [the Internet baseline](bugs/1101-condition-marks-cross-the-internet.md), so the pause follows every yielding.
A ring of three such routers has no stable state, and keeps changing.

A standby at LOCAL_PREF 400 would displace the real route at the colleague that hears it, and never learn of its return. It has 0, as an own default has.

## Generated defaults

`"while-provider"` could have been a change of each neighbor's entitlement, but that walks the table in the middle of a failover. It is a bit of the one generated offer instead.
A colleague's generated default shares the lowest tier with ours and loses there, so no import rule can make two routers forward to each other.

## Cost

The routing thread's CPU time in ms, with 900,000 prefixes from a sibling and two providers. The host was busy, so runs differ by up to 50 ms.

| tables, each with `hide_specifics` | first table | 1,000 changes inside an aggregate | a reload adds the tables | the sibling is lost | memory |
| --- | --- | --- | --- | --- | --- |
| none, at 3a5d69de | 74, 119 | 150, 182 | | 26, 27 | 16 MiB |
| none | 77 to 129 | 139 to 170 | | 24 to 30 | 15 MiB |
| one /16 outside the table | 110, 157 | 181, 225 | 39, 65 | 46, 49 | 16 MiB |
| one /3 over the whole table | 122, 158 | 99, 127 | 205, 247 | 69, 75 | 17 MiB |
| 1,000 of /14 that cover it | 465, 530 | 148, 177 | 296, 301 | 116, 118 | 20 MiB |

In the row of the /16, each of the 1,000 changes also announced or withdrew the aggregate.
