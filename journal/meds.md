# MEDs behind reflectors

**The problem.** RFC 4271 compares MEDs only within one neighboring AS, so A can beat B, B beat C, and C beat A. Reflectors show a router only some of the routes, and then the AS may have no state of rest
([bug 156](bugs/156-reflectors-never-settle.md)). That breaks promise 3. Two earlier cures watched for the repetition and then bent one router's decision. Both outlived their cause, and one made a loop.

**The third cure was wrong too.** In c543695c a reflector and the Kestrels around it compared all MEDs, and sent MED 4294967294 to everyone else. Its model had no cycle and no loop in 20,000 networks.
But there every session was up, every cable followed a session, and every reflector was nearest to its own clients. We also guessed that a router from which MEDs are hidden falls back on an exit of its own, and one in the middle has none.
Real daemons then looped ([414](bugs/414-hidden-med-makes-a-loop.md)), flapped ([415](bugs/415-meds-flap-beside-a-lost-reflector.md)) and remembered a client that had gone ([416](bugs/416-meds-stay-hidden.md)).

**The invariant.** All routers see the same attributes for a route, and rank them by the same rule, whichever sessions are up. BIRD and FRR rank by RFC 4271, so Kestrel must too.
With that rule, true MEDs and one advertised route, bug 156 has no state of rest. So the MED has to change, and only the router where the route enters can change it for everybody.

**The rule.** A Kestrel that has clients, or a session with a Kestrel that has, removes the MED of its own eBGP routes for all iBGP neighbors. It still compares those MEDs among its eBGP routes, as RFC 4271 §9.1.2.2 c allows.
Whether it removes them does depend on its sessions. But either way the AS is one of standard routers, some of which have an import rule, so no mixture can make two of them disagree.

## The options

[med_model.cpp](experiments/med_model.cpp) makes random networks of 4 to 7 routers in five arrangements of reflectors, tries every order in which they can act, and follows packets hop by hop in each state of rest.
It now also has lost sessions (`lost`), sessions that bypass the reflectors (`extra`), and first clients that come by a reload (`late`). With those it finds the loops and flaps of the old rule.

Each cell has the networks that *can flap / can loop / owe either to the rule*, of 20,000. Reflectors and lost sessions cause both without any MED.
So the third number counts only networks in which standard routers are sound, both with all MEDs and without those that the Kestrels would remove.
That definition favors the chosen rule: its zeros show that it acts as standard routers with import rules do, and no more than that.

| column | arguments after `med_model 20000` | networks |
| --- | --- | --- |
| A | `good all reflectors late` | only Kestrels, well laid out |
| B | `random all nonclients lost extra late` | only Kestrels, with any costs and lost sessions |
| C | `good clients reflectors` | Kestrel reflectors, well laid out; half the others are other makes |
| D | `random clients reflectors extra lost` | the same makes, with any costs and lost sessions |
| E | `random any reflectors nomed` | any make reflects, and nobody sends a MED |
| F | `random any mesh lost` | a mixed full mesh |

| rule | A | B | C | D | E | F |
| --- | --- | --- | --- | --- | --- | --- |
| standard | 1,429 / 0 / 0 | 433 / 211 / 0 | 1,439 / 0 / 0 | 622 / 182 / 0 | 657 / 65 / 0 | 0 / 133 / 0 |
| Kestrels always compare all MEDs | 0 / 0 / 0 | 18 / 212 / 116 | 453 / 0 / 138 | 269 / 213 / 217 | 657 / 65 / 0 | 90 / 237 / 240 |
| c543695c | 1 / 0 / 1 | 49 / 340 / 240 | 0 / 0 / 0 | 54 / 273 / 184 | 497 / 105 / 46 | 0 / 133 / 0 |
| **remove at entry** | 0 / 0 / 0 | 29 / 152 / 0 | 804 / 0 / 0 | 373 / 170 / 0 | 657 / 65 / 0 | 0 / 133 / 0 |
| that, told only by OPENs | 775 / 0 / 199 | 239 / 192 / 101 | 804 / 0 / 0 | 373 / 170 / 0 | 657 / 65 / 0 | 0 / 133 / 0 |
| raise to the highest at entry | 0 / 0 / 0 | 29 / 193 / 47 | 390 / 0 / 40 | 233 / 178 / 74 | 608 / 66 / 61 | 0 / 133 / 0 |
| remove, also when reflecting | 0 / 0 / 0 | 29 / 152 / 0 | 1,321 / 0 / 539 | 876 / 169 / 509 | 657 / 65 / 0 | 0 / 133 / 0 |
| raise, also when reflecting | 0 / 0 / 0 | 29 / 193 / 47 | 0 / 0 / 0 | 89 / 218 / 86 | 467 / 112 / 78 | 0 / 133 / 0 |
| that, and reflectors ignore clients' MEDs | 0 / 0 / 0 | 29 / 193 / 47 | 0 / 0 / 0 | 112 / 221 / 92 | 526 / 82 / 56 | 0 / 133 / 0 |

- **Always comparing** is the simplest, and among well laid out Kestrels it honors every MED. But it breaks a mixed full mesh (F), which is how every migration begins. It stays as `med = "always"`.
- **Raising the MED of every route that a Kestrel sends** keeps other makes' clients at rest (C). It was the most tempting, but it makes loops wherever a route can also travel around the reflector (D), even if nobody sends a MED (E). Kestrel cannot see those sessions.
- **Telling only in the OPEN** leaves half of the cycles after a reload (A). Resetting the sessions would lose traffic, so a notice goes over the session. It is a ROUTE-REFRESH, since sessions with ADD-PATH have no catalog messages.
- **Removing MEDs in every AS** needs no signal at all, but takes them from full meshes, which settle. It was not built.
- **ADD-PATH with each AS's best route** (RFC 7964) would honor MEDs too. It advertises routes that are not installed, against promise 4, and gives up catalogs. It was neither modelled nor built.

With `good all reflectors lost`, the chosen rule leaves 21 cycles of the standard's 745. The same networks without any MED also have 21.

## What it costs

- **MEDs no longer choose among borders** in an AS with reflectors. With `good all reflectors`, some traffic ignores a lower MED in 13,937 networks, against 6,604 for standard routers and none for the old rule.
  In a mixed AS, a Kestrel's exit without a MED beats another make's with one.
- **MEDs that enter at another make can flap again** behind a Kestrel reflector, as behind any other (C). `test_meds_of_other_makes_flap.py` shows it with two BIRDs, and c543695c passes that test.
  We took this over loops that need no MED and no fault. Setting the MED to 0 on those borders ends it.
- The capability has a new value, `KRFL`, since c543695c would take the old one as an order to compare all MEDs. Each takes the other for another make. It is now offered without catalogs too.

**Tests.** `tests/system/routes/test_three_makes_agree_on_meds.py` has four Kestrels, three BIRDs and an FRR with kernel tables and 300 prefixes, through reloads, lost sessions and a crash. With c543695c, 91 prefixes loop.
Its first version had 5 loops in a plain full mesh, until the BIRDs got `deterministic med on`. The simulator's `--meds` holds the rule against the reference model under faults.

## The seeds that no longer settle

Eight seeds of `kestrel-sim campaign --meds` were traced by printing each router's choices for the failing prefix. All have one cycle. A client that keeps its MEDs alternates between two eBGP routes of its own, A and B,
and its reflector between B and a route C, which beats A by its MED. The "wrong route" of 610050481 is that flap, caught between a decision and its UPDATE.

| seed | client | reflector | A: AS and MED | B: AS | C: MED |
| --- | --- | --- | --- | --- | --- |
| 15 | r14 | r13 | 400000, 10 | 101 | 0 |
| 610050062 | r7 | r6 | 400000, 20 | 101 | 10 |
| 610050216 | r9 | r6 | 102, 10 | 103 | 0 |
| 610050229 | r3 | r0, r1 | 101, 20 | 400006 | 10 |
| 610050402 | r3 | r0 | 101, 30 | 102 | 0 |
| 610050481 | r4 | r2 | 100, 20 | 103 | 0 |
| 64200003 | r1 | r0 | 102, 30 | 105 | 0 |
| 7700200033 | r16 | r15 | 103, 10 | 400004 | 0 |

In the last, A and C both came with MED 10, and C beats A only because a Kestrel border removed its MED. So removing MEDs in a mixed AS can also begin a flap.

They still fail, and seed 15 and the last two are marked tests. For a while the campaign gave such clients equal MEDs. That hid the regression, so the old workload is back.

## Why no reflector can end that flap for free

The client prefers A to B, unless it hears C. By RFC 4271 the reflector prefers C to A, and B to C. In a state of rest the client uses one of its two routes, which leaves five cases.

| the client uses | so the reflector must | which breaks | C | D | E |
| --- | --- | --- | --- | --- | --- |
| (it flaps, as now) | | promise 3 | 804 / 0 / 0 | 373 / 170 / 0 | 657 / 65 / 0 |
| B, and hears C | advertise C without installing it (RFC 7964) | promise 4, and it needs ADD-PATH at the client | 336 / 0 / 1 | 23 / 112 / 16 | 196 / 48 / 43 |
| B, and hears C | install C, although B beats it | one ranking for all, as in [250](bugs/250-flaps-leave-a-loop.md) | not modelled | | |
| A | install A, ignoring the MED | one ranking for all, as in 415 | 1 / 0 / 0 | 139 / 189 / 46 | 657 / 65 / 0 |
| A | send clients a higher MED | the same attributes for all, as in 414 | 0 / 0 / 0 | 147 / 223 / 54 | 598 / 77 / 17 |
| A | send nothing to a client while it offers a route | the client's choice of the best route | 30 / 0 / 0 | 161 / 177 / 16 | 657 / 65 / 0 |

The columns are those of the table above. The model's RFC 7964 passes further routes through one reflector only, which overstates its flaps. With a single reflector it has none.

Each modelled way out gives some networks a loop or a flap that they do not have now, and the reflector cannot see the sessions that set those networks apart.
Deviating only after a flap has been seen does not escape that. Every such state of rest hides one of the client's routes from the reflector, so it cannot see that route go, and the deviation outlives its cause ([251](bugs/251-pin-outlives-its-cause.md)).

The last row does the least harm in the model, but the model has no messages in flight. If A and C cross on the wire, the client withdraws A for C while the reflector withdraws C for A, and then both announce again.
That would make a flap out of the commonest use of MEDs, one provider at two borders, which settles today. It also takes from each border the backup that it now has. So it was not built.

A released Kestrel behind an upgraded reflector keeps its MEDs, so it is such a client until it is upgraded too. `test_kestrel_borders_settle` stands in for it with `med = "standard"`. Two real borders of c543695c flapped alike in one run.

## A rule that was built, and undone

The flap needs only one reflector, two borders and two providers, so we tried the smallest deviation that ends it: **at a reflector, a client's eBGP route never loses on the MED.**
It is reflected unchanged, and can still strike out other routes. The reflector then ranks A and B alike, so the client's change from one to the other no longer moves it.

The cells are as above. H is `random clients reflectors`.

| rule | C | H | D |
| --- | --- | --- | --- |
| c543695c | 0 / 0 / 0 | 224 / 38 / 48 | 54 / 273 / 184 |
| remove at entry, as now | 804 / 0 / 0 | 1,217 / 67 / 0 | 373 / 170 / 0 |
| the reflector also removes clients' MEDs on import | 81 / 0 / 71 | 792 / 78 / 199 | 377 / 172 / 237 |
| clients' routes neither lose nor win on the MED | 1 / 0 / 0 | 670 / 77 / 135 | 149 / 197 / 54 |
| **clients' routes do not lose on it** (a630c10f) | 1 / 0 / 0 | 609 / 89 / 43 | 167 / 189 / 30 |
| that, only against other clients' routes | 524 / 0 / 35 | 929 / 74 / 61 | 243 / 185 / 24 |
| that, only if the client is adjacent | 4 / 0 / 1 | 818 / 74 / 38 | 242 / 172 / 18 |
| that, in either case | 3 / 0 / 2 | 722 / 76 / 52 | 189 / 184 / 25 |

Removing the MED on import looked safest, since any router may have that import rule. But the route then reaches another border with MED 0 and strikes out that border's own, which is a new way to flap.

With a630c10f, BIRD borders settled, as did the first six seeds above and 200 fresh ones, and the tests of 414 to 416 passed. It was undone for [bug 645](bugs/645-ignored-med-makes-a-flap-and-loops.md): a flap with one provider at two borders, and loops without any fault.

**Two wrong guesses.** We took the model's counts for the harm, although it has no messages in flight, and this page had already rejected another rule for that very crossing.
And we called a layout odd if the model drew it rarely, but a core router between a reflector and its client is common.

[The patch](experiments/meds-spare-clients.patch) has the decision with the condition of adjacency, which was compiled but not run. That condition does nothing about the crossing.
One idea is left, on paper: let a client's route lose on the MED to the *installed* route only. The client has been sent that route, so both would yield to it. But the decision would then depend on the order of arrival, and the loops would remain.
