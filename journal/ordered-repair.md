# Ordered repair: one wave

After a large change, a router waits until all who come before it are done, and then announces once. [The manual](../docs/order.md) has the rules.
The design went through four versions, and the daemon has the last. A tester refused the one before it, and [another](#the-third-forms-test) then tested this one on real daemons.

| form | what waits | how long | its figures are under |
| --- | --- | --- | --- |
| first | every change of more than 16 rows | while any other neighbor delivers, and 2 s more | "Options of the first form" |
| with reports | the same | while neighbors report progress, up to 40 s | "With reports" and "Decisions", and in [where the time goes](where-the-time-goes.md) |
| second (62eb3c8e) | the same | as the first, but 10 s at most | "The second form" |
| **third, which is in the daemon** | only the wave's own rows | while neighbors deliver the same wave, and 2 s more | "The third form" |

## The tester's finds

| | find | in the third form |
| --- | --- | --- |
| 1, 4 | Two busy neighbors, or six in turn, kept the gates closed for ever | Bounded by 10 s, and only a wave's rows wait |
| 2, 3 | A drain sent no tags in a wave, and a leaving aggregate left a gap | Mended in the second form: such a router abstains |
| 5, 8 | One stuck neighbor beside honest churn cost 10 s in every 14 | Mended. In the stories it costs under 2 s, once |
| 6 | With 40% of the routers on e0211dd8, a partition took 2.5 s for 0.7 | Mended, since "done" waits for no hold. Nine runs took 0.53 to 0.60 s, against 0.48 to 0.60 without order. Those ran 4b15e60b, and [e0211dd8 gave the same](#the-third-forms-test) |
| 7 | An unrelated failover had no route for 9.6 s | Mended: under 0.1 s in the story, against 9 s. A failover that is large enough to be a wave still waits |
| 9 | Two iBGP routers sent each other the same packets for 9.8 s | Mended for changes of any size, and for two peers: under 0.05 s in the stories, against 9 s |

The `Bystander` stories cover 5, 7, 8 and 9. Eight of them were run on the second form, and all eight failed there.

## The problem

On crowded hosts, routers announce up to four times what they must, in thousands of tiny turns. A prototype showed that a router can wait until all who come before it are done, and then announce once.
But it waited up to 50 s for any neighbor, stopped unrelated changes, used global state, and made idle meshes up to 2.7 times as slow.

A first full version, called *the first form* below, bounded each wait by 2 s. It broke promise 2 under overload more often than no order, slowed idle meshes by up to 71%, and fell apart in any wave longer than a few seconds.

## The design

`docs/order.md` has the six stages, and `docs/catalogs.md` the record.

| part | where | job |
| --- | --- | --- |
| `Order` | `core/order/order.*` | which stages are closed, how long to wait, and what each neighbor is told. It knows no route |
| `Gates` | `core/order/gates.*` | which rows are a wave's, which start one, and at which stage each waits |
| the glue | `core/output/{marker_writer,outbox_order,exporter_order}.*` | markers round each round; one call in `rule_on`; stopped answers and withdrawals |
| MARKER | record 19, feature bit 4 of the `KRFT` capability | stage, hops and flags, in 4 bytes. The catalog capability stays at version 3 |
| the checks | `tests/sim/model/monitor_order.cpp`, `tests/sim/stories/order_test.cpp`, `tests/unit/order`, `tests/system/catalogs/test_waves.py` | |
| the instrument | `kestrel-sim waves` | real routers on modelled cores, in virtual time |

A router's whole state in a wave is one number, the first stage that is closed. A marker carries that number, rounded to what matters to its receiver.

**What starts a wave.** One cause changes more than 2,048 rows within about a second, or a table of that many rows is sent. A router's first table to a neighbor needs only 257 prefixes.
A cause is one neighbor's bad news, or all links that fail, or all neighbors' good news. So a failover is never swept into another cause's wave, but a new or better route can be.
If a neighbor is a round trip of 1 ms or more away, such changes must also have kept coming for 100 round trips. The router where a wave begins waits until 30 ms and three round trips have passed without one, and 0.5 s at most.

**What waits.** A row waits only if it is a wave's: a busy neighbor for which we are waiting sent it as such, or its cause began our own wave, or it is waiting already. Everything else passes, and a marker ahead of it says so. NAME records pass too.
A row that is held or stays leaves the wave, so "done" waits for no question. A withdrawal passes to iBGP neighbors once we use the route of one of them, and to a peer or provider whose route has replaced a customer's.

**How long a router waits.** It has 1 s of *patience* for each neighbor. That runs down only when no *other* neighbor has sent routes of a wave for 0.9 s.
A neighbor that became busy after the gates closed excuses so much less, and so nothing if it came 0.9 s later. One that we have given up is not waited for again until it has said "done".
Several neighbors can still excuse each other, or take turns. A router therefore waits 10 s at most, and then for nobody for 4 s.

**Who has no part.** Sessions without the feature, siblings and route servers are never waited for. A router with reflector clients, or that sends further paths, *abstains* and says so. So does one that is draining a session or withdrawing an aggregate, since timers run on those. Backups from all these are held as before, and so are those of a neighbor on which we have given up.
A wave's rows wait for all recipients, though, whatever their make.

`src/core/order/README.md` has the invariants.

## How it was measured

The machine was very busy with compilers, so **trust the counts**. Equal real runs differed by up to 1.9 times in processor time, and most figures are single runs.
*Messages* are UPDATEs and route records. *Prefixes* are those announced or withdrawn on sessions, and *the fewest* is the difference between the two stable states. Measured prefixes include any churn.

| mesh | `kestrel-lab generate`, with `--set-size 6.5 --ipv6 0.2` |
| --- | --- |
| filtering chain | `--routers 400 --prefixes 50000 --shape chain --cut partition --brief --seed 21`, where 64 members each reject or prepend a tenth of the prefixes |
| dense | `--routers 400 --prefixes 300000 --heavy-tail --multi-origin 0.06 --shape dense --cut partition --brief --churn 10 --churn-seconds 2 --seed 21` |
| cold | `--routers 250 --members 250 --prefixes 150000 --heavy-tail --multi-origin 0.06 --seed 21`, with no events |
| idle | `--routers 200 --prefixes 60000 --heavy-tail --multi-origin 0.3 --cut small,carrier,partition --seed 33`, in three shapes. It has the 18,000 twins of the realistic table |

The simulator's cores are plain queues, which batch input as well as the daemon's yield does at its best. So it shows no trickle, and its processor time shows no gain from the order. Use it for idle meshes and for counts of messages.

## The third form

**1,500 real daemons on 20 quiet cores** ran three times in turn with 4b15e60b, which has no order. Every run passed the lab's checks, with no reset, false suspicion or last resort.
The mesh is `--seed 8517 --members 375 --prefixes 700000 --heavy-tail --multi-origin 0.02 --churn 10 --churn-seconds 2 --cut partition --brief`. The mixed meshes of find 6 ran beside it, on other cores.

| | seconds | prefixes, against the fewest |
| --- | --- | --- |
| cold start | 9.9–12.3 → 9.0–9.5 | 1.70–1.78 → 1.27–1.30 |
| partition | 3.1–3.7 → 2.3–2.5 | 1.44–1.45 → 1.36 |
| heal | 2.7–3.0 → 2.4–2.6 | 2.8–3.1 → 2.0–2.1 |

A whole run sent 24 million messages for 35 to 36, and used 316 to 326 processor seconds for 353 to 404.

**The simulator** ran `kestrel-sim waves --cores 2 --slowness 3 --delay 0.1` with 200 routers. Cells are means of three seeds: thousands of messages, and then prefixes against the fewest.
Seeds differ by up to a third in the chain. The fewest of a heal may count whole tables on sessions that had not ended, so compare those only along a row.

| | no order | second form | third form |
| --- | --- | --- | --- |
| tiered: cold start | 164; 1.22 | 87; 1.17 | 83; 1.16 |
| partition | 295; 1.47 | 224; 1.47 | 261; 1.41 |
| heal | 204; 1.50 | 102; 1.14 | 117; 1.16 |
| dense: cold start | 433; 1.16 | 205; 1.18 | 194; 1.18 |
| partition | 385; 1.16 | 379; 1.24 | 382; 1.17 |
| heal | 267; 1.50 | 246; 1.45 | 253; 1.48 |
| filtering chain, `--slowness 1`: cold start | 2,611; 1.83 | 1,075; 1.17 | 1,419; 1.37 |
| partition | 885; 1.77 | 792; 2.01 | 884; **1.85** |
| heal | 2,363; 2.50 | 1,074; 1.31 | 1,606; 1.76 |
| filtering chain: cold start | 2,980; 1.79 | 1,299; 1.26 | 1,840; 1.52 |
| partition | 985; 1.80 | 982; 2.24 | 988; **1.92** |
| heal | 2,348; 2.36 | 1,364; 1.51 | **2,362**; 2.24 |

The tiered mesh is `--prefixes 60000 --heavy-tail --multi-origin 0.3 --seed 33`, and the dense one `--prefixes 100000 --heavy-tail --multi-origin 0.06 --seed 21`. The chain is `--members 64 --prefixes 50000 --seed 58`, with filters as above.

**Provenance costs much of the gain in the filtering chain,** and all of it in a heal that lasts over 10 s. Its partition is a quarter slower than without order.
A row that has once left the wave passes every later router, unless enough such rows come together to start another. They likely leave through small tables and waits that are given up.

With `--probes` and one seed, the slowest 1% of unrelated changes in the chain's partition took 1.5 s, against 1.6 without order and 5.7 in the second form.
**In cold starts they took 4.7 to 6.8 s, against 2.3 to 3.7 without order,** and in the tiered heal 2.9 s against 2.5. Those are new prefixes, which likely travel with first tables and other good news.

In the chain with `--slowness 1`, a heal sent 2,039 thousand messages while each neighbor's good news counted apart, and 1,606 once all counted together. Counting bad news together too gave 1,379, but would sweep unrelated failovers into a wave.
Letting every table that is sent in a wave join it gave 2,025, which is no gain.

Each of these changed one rule of an earlier draft, in which a waiting row's next change could pass. Cells are thousands of messages in the filtering chain, from one seed, so differences under a fifth prove nothing.

| rule | cold start | heal | taken |
| --- | --- | --- | --- |
| the draft, two builds | 2,330 | 2,370–2,580 | |
| **a row that is waiting stays in its wave** | 1,604 | 2,009 | yes |
| so does every row that the wave has changed | 1,748 | 2,370 | no |
| any table that is sent in a wave is part of it | 2,137 | 2,027 | no: a returning link is an unrelated change |
| both of the last two | 1,584 | 1,626 | no, but worth another try |
| all that a busy neighbor sends waits, however it is marked | 1,583 | 2,265 | no: that is find 7 at the next router |
| a neighbor that was given up can be excused again | 2,002 | 2,195 | no: find 8 |
| later waves excuse in full | 2,105 | 2,241 | no: find 5 |
| withdrawals that could end a loop wait too | 2,005 | 2,334 | no: find 9 |
| all neighbors' changes count together towards a wave | 2,308 | 2,305 | no |

## The second form

Real daemons ran the filtering chain of 200, with `--members 64 --seed 58`, on one core of a very busy machine. Cells give two runs without the order, and then four of 62eb3c8e.

| | seconds | messages, millions | prefixes, against the fewest | harm, router-seconds |
| --- | --- | --- | --- | --- |
| cold start | 40–44 → 38–45 | 9.7–11.8 → 5.5–6.2 | 1.8 → 1.5–1.6 | |
| partition | **26 → 33–37** | **2.6 → 4.0–4.1** | **1.75 → 2.5** | 74–76 → 16–22 |
| heal | 50–51 → 29–39 | 9.0 → 4.8–6.2 | 3.8 → 2.4–2.9 | |

Both runs without the order had two late withdrawals. The four with it had none, and no reset or withdrawal of last resort. Nor had two of 733f11cf, whose partitions took 28 and 36 s.

## With reports

These figures are from before [reports](#reports) were taken out and waits were limited to 10 s. They overstate the gain of the later forms.

**Crowded.** Real daemons on one core, which is three to four times the load that the lab allows. The meshes of 200 have `--seed 58`, and the chain `--members 64`. The chain of 320 has `--members 80 --seed 77`.
Cells give the daemon without the order, and then with it. Each ran twice, but the unordered chain of 320 once. Every promise held in all of them, with no reset and no withdrawal of last resort.

| | seconds | messages, millions | prefixes, against the fewest | harm, router-seconds |
| --- | --- | --- | --- | --- |
| filtering chain of 200: cold start | 28–38 → 23–24 | 9.4–12.2 → 3.7 | 1.8 → 1.17 | |
| partition | 21–23 → 14–15 | 2.7–3.1 → 2.0 | 1.8 → 1.73 | 66–70 → 20 |
| heal | 34–36 → 16–19 | 8.7–9.3 → 3.4 | 3.8 → 1.82 | |
| filtering chain of 320: cold start | 49 → 39–43 | 18.9 → 5.0 | 2.0 → 1.2 | |
| partition | 22 → 17–22 | 2.3 → 2.4–2.5 | **1.43 → 1.77** | 137 → 55–66 |
| heal | 35 → 21–26 | 8.0 → 4.0 | 3.2 → 1.76 | |
| dense: cold start | 22–23 → 18–23 | 0.93 → 0.40 | 1.28 → 1.21 | |
| partition | 8.0–10.8 → 6.2–7.0 | 0.87 → 0.75 | **1.6 → 1.85** | 2.3 → 0.1 |
| heal | 7.5–8.1 → 7.8 | 0.70 → 0.35 | 4.0 → 2.15 | |

**2,400 daemons on 32 quiet cores,** with seed 8101 and the first form of reports. Two runs, in seconds.

| | cold start | carrier's cut | partition | heal |
| --- | --- | --- | --- | --- |
| without the order | 16.5, on other days | 0.84 | 3.4–4.9, of another partition | 3.6–7.7 |
| with it | 14.3–15.4 | 0.82–0.86 | 2.7–3.0 | 2.5–2.7 |
| the target | 8 | 0.6 | 1.5 | 2 |

**Idle.** In the simulator, with 10 ms links and a core for each router, no event in any of the three shapes starts a wave. So it takes the same time as without the order, and so does an unrelated change.

**An unrelated change on crowded cores** is one new prefix every 50 ms, in the simulator's tiered mesh with `--probes --cores 2 --slowness 3`. Cells are its median and its slowest 1% in milliseconds, from one seed.

| | cold start | carrier's cut | partition | heal |
| --- | --- | --- | --- | --- |
| 0.1 ms links, unordered | 819; 2,355 | 123; 612 | 564; 1,440 | 779; 1,817 |
| ordered | 350; **5,374** | 153; 588 | 278; **2,234** | 186; 980 |
| 10 ms links, unordered | 940; 2,807 | 249; 800 | 829; 1,705 | 848; 1,788 |
| ordered | 940; **4,089** | 238; 843 | 874; 1,609 | 696; 1,541 |

The slowest are likely those that go with a first table, or that meet the limit on lone rows. That was not traced.
The simulator's cores batch input perfectly, so the order saves no time there: those cold starts, partitions and heals took 9 to 26% longer.

**One large router and standard BGP** have no markers, and pay two look-ups for each decision. With `bench/large transit --prefixes 300000 --clients 200 --rules filter`, the best of three runs took 1.47 → 1.49 processor seconds to load, 0.53 → 0.53 for a drop and 0.51 → 0.53 for its return.
Equal runs differed by up to twice. A plain mesh of 100 took 3.2 → 3.4 to start, 0.98 → 0.94 for a partition and 1.2 → 1.0 for its heal.
## Decisions

The crowded runs here are the filtering chain with `--routers 200 --members 64 --seed 58`, on one core. Cells are seconds / millions of messages.

### Promise 2 under overload

The first form had 8 to 15 late withdrawals in each of four runs, and the daemon without order 0 to 2.
A router that has lost its link to a network may hold, or fall back on, a colleague's route through that same network. To its neighbors both look alike. When the colleague withdrew that route, it got a whole new deadline of 12.5 s, and spent that behind a gate.

Both kinds of route now pass 5 s after the failed link was last heard. That was the only change aimed at it, and no run since has had a late withdrawal, with or without bounds on the waits. I inferred the cause from the lab's rule and the code, and did not follow one late route through a trace.
A limit of 7 s gave the same counts. Rule 6's pauses stay off in a wave.

### When a wave begins

| rule | crowded: cold start | partition | heal | harm, router-seconds | idle chain's partition, s |
| --- | --- | --- | --- | --- | --- |
| no order | 38 / 12.2 | 21 / 3.1 | 34 / 9.3 | 66 | 2.03, 2.19 |
| at once, by size (the first form) | 25 / 3.9 | 18–27 / 3.0 | 22 / 4.0 | 10–12 | 2.02 against 2.11; but cold starts and heals 65% slower |
| after large changes have lasted 1 s, two runs | 30–34 / 7.0–9.9 | 23–29 / 2.8–3.8 | 26–28 / 6.0–6.4 | 50–70 | 2.61, 2.48 |
| the same, with 256 rows as large | 36 / 5.8 | 24 / 2.9 | 23 / 4.7 | 41 | 2.57, 2.55 |
| **after 100 round trips, and at once below 1 ms** | 22 / 3.6 | 14 / 2.0 | 15 / 3.4 | 22 | 2.03, 2.19 |

A fixed second was the worst of both: it lost half of the gain, and an idle repair that was nearly over then met a wave. Those rows also had the fault in the hops that is described below, which overstates their loss on crowded hosts but not on idle ones.

What an order costs is round trips, so the time to hold back is counted in those, as in renting skis until they have cost their price. TCP's least round trip does not depend on the host's load.
The price is that a crowded mesh with 10 ms links is unordered for its first 2 s. And a router whose neighbors are all near starts waves at once, which its distant relations then join.

### Reports

With [the patch](experiments/progress-reports.patch), which applies to f4d7f955, a router that waits tells those who wait for it, twice a second, that routes are still moving. That restores their patience.

| rule | cold start | partition | heal | waits given up |
| --- | --- | --- | --- | --- |
| no reports | 26 / 3.9 | 23 / 3.3 | 18 / 3.9 | 2,619 |
| believed for 8 s, as WAIT is | 27 / 3.6 | 23 / 3.0 | 21 / 4.0 | 3,086 |
| believed for 80 s, three runs | 22–27 / 3.4–3.7 | 12–15 / 2.0–2.1 | 15–20 / 3.1–3.4 | 15–52 |
| no bound at all | 26 / 3.5 | 16 / 2.0 | 17 / 3.3 | 0 |

Trust that ends before the wave does is worth nothing, so it was 40 s. **A neighbor that forged reports could delay everyone's large changes by that much,** where 2 s are allowed. A cycle of providers could also cost several times 2 s. So reports are out.

That costs the crowded partition its gain. It takes 23 s for 12 to 15, and sends half as many messages again. With the limit of 10 s as well, it is slower than with no order at all. Cold starts and heals keep about half of their saving in messages, and the harm stays low.
A cycle of providers now costs at most 2 s in the stories, on eight seeds.

### Beside routers that have no part

With 40% of 100 routers on e0211dd8, a partition took 2.4 to 4.2 s, against 0.5 s without the order. [Where the time goes](where-the-time-goes.md) has the mesh.
A router that holds a backup from an old provider asks about it. The question can reach a new router, whose answer waits at a gate until the asker is done. Only a timer ends that.

| change | the partition, s |
| --- | --- |
| none | 2.4, 3.7, 4.2 |
| a hold on a backup from above does not delay "done" to providers and peers | 0.7, 2.5, 2.5 |
| and no route stays in a wave | 0.7, 0.7, 2.5, 3.5 |

So the second form did not mend it, and the remaining cycle was not traced. The third has neither change. It takes every held row out of the wave instead, which should end all such cycles.

### The partition's extra prefixes

In the chain they came from waits given up, and from hops that were counted too high. Reports took them from 2.1–2.35 times the fewest to 1.77, against 1.81 without order.
The dense mesh of 200 on one core still sends 1.85 to 1.96 times the fewest, against 1.6, although in fewer messages and turns. A wave there lasts longer than the 5 s after which failovers pass unchecked: without that limit it sent 1.79 to 1.83.
Gathering for 1 s changed nothing, which speaks against late detection as the cause. The limit carries promise 2, so it stays. Among 2,400 daemons the ordered partition sends fewer prefixes, 1.30 against 1.35.

### The gaps

| gap | now |
| --- | --- |
| a lone new route passed stopped withdrawals, and could trip a prefix limit | if the recipient lacks room, its withdrawals pass first |
| ANSWER_ROUTE passed a gate, as did answers about rows that had changed before the wave | the outbox keeps an answer while a stopped row has left its path, or may have, and sends WAIT meanwhile |
| a route that the kernel refused kept its router from "done" | it counts as answered, since it is withdrawn |
| own routes and customers' with NO_EXPORT waited for stage 3 | they go in stage 0. The monitor's new check of the stages between colleagues found that |

## Options of the first form

These ran on earlier forms, in which a wave began at 256 rows unless stated, and there were no reports.

### How to bound a wait

The filtering chain, with 400 real daemons on four cores. Cells are processor seconds / millions of prefixes / thousands of turns. The fewest prefixes are 32 and 41 million.

| rule | cold start | partition | heal | safe against a liar |
| --- | --- | --- | --- | --- |
| unordered, two runs | 70–88 / 134 / 160 | 52–57 / 54 / 227 | 68–77 / 122 / 168 | |
| no bound | 44 / 60 / 129 | 21 / 47 / 79 | 26 / 46 / 87 | no |
| patience 1.4 s, lull 0.5 s | 49 / 66 / 143 | 39 / 58 / 124 | 36 / 51 / 103 | yes |
| patience 0.5 s, lull 1.4 s | 59 / 64 / 165 | 29 / 52 / 108 | 30 / 49 / 89 | yes |
| **patience 1 s, lull 0.9 s** | 50 / 63 / 145 | 19 / 54 / 95 | 17 / 48 / 71 | yes |
| a neighbor's own routes restore its patience, two runs | 32–39 / 61 / 117 | 21–23 / 50 / 100 | 18–23 / 48 / 80 | no |
| the same, but only while no gate is closed | 47 / 62 / 148 | 25 / 50 / 105 | 34 / 47 / 97 | at one router, but not along a path |

The chosen rule took the messages from 40–43, 8.5–9.4 and 25–26 million to 6.1, 4.0 and 5.4, and the harm in the partition from 78–100 router-seconds to 13. It gave up 300 to 1,100 waits in each event.

In the dense mesh, unordered against patience 1.4 s, the messages were 3.8 → 1.7, 3.1 → 2.2 and 2.1 → 1.05 million. The heal's prefixes were 2.35 → 1.22 times the fewest.
But the partition's prefixes rose, from 1.34 to 1.58 times the fewest, and a wait without bound did no better.

**What the bound does not cover.** It holds at each router. While other neighbors deliver, a liar is waited for too. So one that is adjacent to several routers on a path may cost up to 0.9 s at each, and two that send large changes keep each other's gate closed until a deadline. A story shows the second.

### A long cold start

The cold mesh, with real daemons on one core, `--link-delay 10` and no yield, which imitates many machines. A wave began at 1,024 rows. Each run but the fourth reset one to three sessions.

| | seconds | messages, millions | turns, thousands | waits given up |
| --- | --- | --- | --- | --- |
| unordered | 39 | 0.72 | 166 | |
| first tables judged by their rows | 35 | 0.71 | 150 | 894 |
| the same, with no bound | 30 | 0.73 | 130 | 0 |
| every table is a wave, with no bound | 29 | 0.45 | 109 | 0 |
| every table is a wave | 26 | 0.44 | 105 | 1,352 |
| as the second, but names wait at the gates | 45 | 0.79 | 185 | 1,251 |

**Judged by rows, a cold start is hardly ordered at all,** since the first tables are out before any router has seen a large change. Hence the rule for first tables.
The same mesh in the simulator, with `--cores 25 --slowness 130`, takes 51 to 54 s. It sent 817 thousand messages unordered, and 563, **538** and 462 with first tables large above 2,048, 256 and 0 prefixes. A shorter run with every table a wave and no bound sent 352.

**Under heavy overload the order fell apart.** 600 daemons of 300 members on two cores, with the same delay and no yield, took 210 s, or 118 s if every table was a wave. They gave up 45,000 waits, each router went through 39 to 53 waves, and sessions were reset.
The unordered and unbounded runs of that mesh were stopped unfinished, so it is **not known whether this is worse than today**.

### What size is large, on an idle mesh

The simulator with 10 ms links and a core for each router. Cells are seconds until clean, as the mean of three seeds. Returns vary by about 0.2 s with the redials. First tables were judged by their rows.

| shape, and rows that start a wave | cold start | small cut | its return | carrier's cut | its return | partition | heal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tiered, unordered | 0.77 | 1.05 | 1.47 | 0.94 | 1.60 | 1.18 | 1.83 |
| 256 | 0.81 | 1.01 | 1.58 | 0.96 | 1.83 | 1.25 | 1.96 |
| **2,048** | 0.82 | 1.05 | 1.51 | 0.96 | 1.60 | 1.30 | 1.92 |
| 8,192 | 0.75 | 1.00 | 1.54 | 0.96 | 1.67 | 1.11 | 1.75 |
| dense, unordered | 0.54 | 1.13 | 1.71 | 0.95 | 1.61 | 1.97 | 2.58 |
| 256 | 0.92 | 1.18 | 1.72 | 0.97 | 1.89 | 1.31 | 1.97 |
| **2,048** | 0.89 | 1.12 | 1.70 | 0.97 | 1.84 | 1.25 | 1.91 |
| 8,192 | 0.89 | 1.12 | 1.70 | 0.97 | 1.78 | 1.22 | 1.90 |
| chain, unordered | 1.21 | 1.73 | 1.58 | 1.11 | 1.57 | 2.03 | 1.68 |
| 256 | 2.04 | 2.08 | 1.50 | 1.42 | 1.89 | 2.10 | 2.39 |
| **2,048** | 1.85 | 1.61 | 1.75 | 1.17 | 2.03 | 2.26 | 2.48 |
| 8,192 | 1.65 | 1.91 | 1.62 | 1.12 | 1.95 | 2.08 | 2.43 |

A wave follows the longest chain of providers, at two or three links for each AS, where unordered news follows the best path. A change has the same size on idle hosts as on crowded ones, so a size that orders one orders the other.

### Smaller choices

| choice | result |
| --- | --- |
| names pass the gates | idle cold starts went from 1.16 to 0.89 s (tiered) and from 3.0 to 2.0 s (chain), on a table of 20,000 prefixes |
| how many lone rows may pass | an idle cold start of 300 routers took 95, 55 and 31 thousand turns with 256, 32 and 0 a second, against 139 unordered. Counting refused rows against the limit took a partition from 21 to 14 thousand |
| waiting 300 ms at the source, and not 30 | a third fewer prefixes in an idle carrier's cut, but it took 1.32 s against 0.96. It made no difference on crowded simulated cores |
| no pauses of output's rule 6, and no merging of rows, in a wave | with pauses the dense partition took 29 to 31 processor seconds, against 22 to 23 unordered, and gave up 3,100 to 4,700 waits. Without both it took 13, and gave up 189. The two were not measured apart |
| no second round for spares in good news | built, and not measured alone |
| slices | not built. A row's slice changes with its route's origin, which lets routes leave after "done" |

## What failed, and wrong guesses

- I expected a threshold of size to satisfy the idle mesh. It only moves the cost to larger events.
- Judging what is unrelated by its size made failovers wait and routers loop. Only its cause tells.
- I expected the bound to cost little, and it did in events of a few seconds. Its cost grows with the length of the wave.
- Names were first written when a row was stopped, outside any round. The monitor caught a catalog being shown to a neighbor after its route had gone.
- A recipient whose buffer was not empty at the start of a round missed its "busy", and no later turn made up for it.
- "Done" could follow a first table while our own prefixes were still being originated. The check of "done" found that in the first 200 seeds.
- Suspending merges while any neighbor was busy let a liar leak rows for ever. It now follows our own waiting.
- I expected a duration of one second to satisfy both kinds of mesh. It satisfied neither.
- One count of hops served both ways, so each report that came back down added to it. At 64 a marker counts as "done", and the order leaked: reports nearly doubled a cold start's messages. Each way now has its own count, and the limit is 250.
- With 100 ms links, "done" came by a short way before "busy" by a longer one, and one loss made 2,400 waves on 84 sessions. Hence the three round trips of gathering.
- Holding back all answers to a neighbor with stopped rows, and saying nothing, failed the monitor's check of questions.

## Known limits

- The targets of the largest meshes were missed even with reports. Their cores were 90 to 99% busy, with no function above 2% of the profile, so what remains is work for each route.
- With reports, the cold start of a chain of 1,000 on 8 cores was 10 to 20% slower than without the order. First announcements are cheap by name, so there is little for the order to save.
- Output's rule 6, `crowding` and the holds stay. Standard BGP, distant links and neighbors that abstain have no wave, and rely on them.
- A large failover, or any change to a row that is waiting, can wait for another wave: 2 s for one stuck neighbor, and 10 s for several. A loop of three or more ASes can last as long.
- An unrelated backup is held until its question is answered, and that answer waits if rows of the same path are stopped.
- A cycle of providers is not detected.

## The third form's test

A model that wrote none of the order tested it on six cores, while compilers kept the rest of the machine busy. It found [one way to break promise 3](bugs/1200-waves-flap-in-step.md), which is mended, and [read the checks](reading-the-checks-of-order.md#the-third-form).

| on real daemons, before that fix | delay |
| --- | --- |
| an unrelated change of 100 groups, beside any of finds 1, 4, 5 and 8 | under 0.1 s |
| an unrelated failover (7), and the loop between two iBGP routers (9) | 0.01 s, and no loop seen |
| another wave, beside one stuck neighbor, with or without honest churn | 1.5 to 1.85 s |
| another wave, beside two that excuse each other, or six in turn | 9.7 to 9.8 s |
| a failed link's 3,000 routes, beside those two | 3.9 to 4.3 s |

Drains, a leaving aggregate, prefix limits, graceful restarts and upgrades in a wave did no harm. With the fix and 40% of 100 routers on e0211dd8 itself (find 6), two partitions took 0.57 and 0.60 s, against 0.52 and 0.53 for 4b15e60b.

**An idle mesh with 10 ms links** makes no wave in the simulator, so every event of three shapes took exactly as long as without the order.
Single real runs of 60 daemons agreed within about a tenth, except two partitions of 1.3 and 1.6 s, against 1.1 and 1.0. [Both builds have such partitions](counting-kestrels.md#the-idle-meshs-partitions-are-no-slower).

**In the filtering chain, the order costs time.** 250 daemons ran on two cores, with `--members 64 --prefixes 100000 --seed 9158`. Three builds ran side by side, and changed cores between runs.
Cells are seconds, and then millions of messages. Promise 2 allows 14 s.

| | runs | cold start | partition | heal | the partition's harm, router-seconds | latest dead route, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4b15e60b, without order | 3 | 38–53; 19–22 | 21–24; 5.0–5.5 | 32–41; 13–14 | 51–80 | 14.2, 14.6, 15.5 |
| before the fix | 1 | 51; 26 | 28; 8.6 | 40; 15 | 18 | in time |
| with stays in waves, in two early variants | 4 | 49–**63**; 22–25 | 25–31; 8.3–11 | 32–40; 13–15 | 12–31 | in time twice, 15.4, **24.5** |
| and with early routes held, and rule 6's pauses | 2 | 48–50; 21–23 | 28–31; 7.9–8.4 | 30–32; 13–14 | 31–44 | in time |
| and with early routes held, and holds in place of the wave's word | 1 | 37; 19 | 28; 8.4 | 32; 14 | 37 | **23.8** |

These waves outlast their bounds and fall apart, which [has since been traced and mended](waves-under-overload.md). The late routes that were listed were all at one router with 40 sessions.
The fourth row is the one to try next. It was not taken, since its two runs say little, and pauses cost the dense mesh much in the first form.

**Rule 6 stays.** Standard BGP has no waves, and [broke promise 2 without it](giving-way.md#the-result) among 1,000 daemons.
One pair of runs with 125 daemons on one core and 600,000 prefixes kept the promise either way. Its partition took 8.5 s and 5.8 million UPDATEs with the rule, and 9.0 s and 8.4 million without. Only the first made withdrawals of last resort, 970 of them.

About 8,000 fresh seeds in all modes found two faults of the monitor, and three failures that 4b15e60b has too. One later seed failed: in `campaign --first 93000000`, a router withdraws a working route 3 s after a cut link has returned.
That was [the monitor's fault](simulator-seeds.md#fresh-seeds-after-2545a932), and not the order's.

Still to do: measure this form among 2,400 daemons, and trace the slow new prefixes of a cold start.
