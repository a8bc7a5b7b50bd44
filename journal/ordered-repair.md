# Ordered repair: one wave

**State: built, tested in the simulator, and not ready to land.** The code is a patch in `experiments/`. It halves the messages of a crowded cold start or heal, or does better, but it misses three requirements:

1. **On an overloaded core it breaks promise 2 more often** than the daemon without it, and partitions send more prefixes.
2. **An idle mesh gets more than a tenth slower** in several events, and by up to 71%. No threshold of size cured that.
3. **A long cold start does not stay wholly ordered** under a bound of 2 s that a liar cannot stretch. On a badly overloaded host the order fell apart.

The first is a fault. The others look like conflicts between requirements, and need a decision. [What is left](#what-is-left-before-it-can-land) begins with all three.

## The problem

On crowded hosts, routers announce up to four times what they must, in thousands of tiny turns. A prototype showed that a router can wait until all who come before it are done, and then announce once.
But it waited up to 50 s for any neighbor, stopped unrelated changes, used global state, and made idle meshes up to 2.7 times as slow.

## The design

`docs/order.md` in the patch has the six stages, and `docs/catalogs.md` the record.

| part | where | job |
| --- | --- | --- |
| `Order` | `core/order/order.*` | which stages are closed, how long to wait, and what each neighbor is told. It knows no route |
| `Gates` | `core/order/gates.*` | which rows are lone, which start a wave, and at which stage each waits |
| the glue | `core/output/{marker_writer,outbox_order,exporter_order}.*` | markers round each round; one call in `rule_on`; holds and answers |
| MARKER | record 19, feature bit 4 of the `KRFT` capability | stage, hops and flags, in 4 bytes. The catalog capability stays at version 3 |
| the checks | `tests/sim/model/monitor_order.cpp`, `tests/sim/stories/order_test.cpp`, `tests/unit/order` | |
| the instrument | `kestrel-sim waves` | real routers on modelled cores, in virtual time |

A router's whole state in a wave is one number, the first stage that is closed. A marker carries that number, rounded to what matters to its receiver. The prototype's slices are gone.

**What starts a wave.** More than 2,048 rows change within about a second, or a table of that many rows is sent. A router's first table to a neighbor needs only 257 prefixes.
The router where a wave begins waits until 30 ms have passed without such a change. No other router waits for a timer.

**What passes.** An event of up to 16 rows is *lone*, up to 64 rows a second. Inside a wave the sender marks its lone routes, since a wave also arrives in small pieces. NAME records pass too.

**How long a router waits.** It has 1 s of *patience* for each neighbor. That runs down only when no *other* neighbor has sent anything of a wave for 0.9 s. It returns at a quarter of that rate while the neighbor is done, and a new session does not restore it.
There are no heartbeats. A neighbor that has used up its patience is still waited for while others deliver.

**Who has no part.** Sessions without the feature, siblings and route servers are never waited for. A router with reflector clients, or that sends further paths, *abstains* and says so. Backups from all these are held as before, and so are those of a neighbor on which we have given up.
All recipients wait behind our gates, though, whatever their make.

### Invariants

- The order only delays. Whatever neighbors say, each recipient ends with what the rule of output gives it.
- A stage closes when a marker is read, and opens only when all input is decided.
- "Done" follows the last route. It waits for the table, woken rows, holds and stays that are not lone, the kernel, and that neighbor's replies to names.
- Whoever was told "busy" is owed "done", even across an upgrade. The handover carries both last markers and the patience spent.
- Nothing that a neighbor says or sends prolongs the wait for that neighbor.
- A deadline passes every gate. The routes of a failed link of our own pass after 4 s.
- An ANSWER about a named path that a stopped row has left is barred, as it is for a hold.
- A marker that has crossed 64 ASes counts as "done", so a wave dies in a cycle of providers.

## How it was measured

All hosts were very busy, so **trust the counts**. Equal real runs differed by up to 1.9 times in processor time. Real runs are single, and none had quiet cores.
*Messages* are UPDATEs and route records. *Prefixes* are those announced or withdrawn on sessions, and *the fewest* is the difference between the two stable states. Measured prefixes include any churn.
*Unordered* is the same program with sizes that nothing reaches, unless it says otherwise.

| mesh | `kestrel-lab generate`, with `--set-size 6.5 --ipv6 0.2` |
| --- | --- |
| filtering chain | `--routers 400 --prefixes 50000 --shape chain --cut partition --brief --seed 21`, where 64 members each reject or prepend a tenth of the prefixes |
| dense | `--routers 400 --prefixes 300000 --heavy-tail --multi-origin 0.06 --shape dense --cut partition --brief --churn 10 --churn-seconds 2 --seed 21` |
| cold | `--routers 250 --members 250 --prefixes 150000 --heavy-tail --multi-origin 0.06 --seed 21`, with no events |
| idle | `--routers 200 --prefixes 60000 --heavy-tail --multi-origin 0.3 --cut small,carrier,partition --seed 33`, in three shapes. It has the 18,000 twins of the realistic table |

The simulator's cores are plain queues, which batch input as well as the daemon's yield does at its best. So it shows no trickle, and its processor time shows no gain from the order. Use it for idle meshes and for counts of messages.

## The patch as it stands

**Crowded.** 200 real daemons on one core, which other work shared. The meshes are as above, but with `--routers 200 --seed 58`, and `--members 64` in the chain. Cells give the daemon without the patch, and then with it.
The chain ran twice each way, in turn. The dense mesh ran once, before the last small change. Turns were not counted here.

| | seconds | processor seconds | messages, millions | prefixes, against the fewest | harm, router-seconds |
| --- | --- | --- | --- | --- | --- |
| filtering chain: cold start | 39 → 26–30 | 37–38 → 25–29 | 9.6–12.5 → 4.0 | | |
| partition | 24–28 → 23–30 | 22–25 → 22–28 | 2.8–2.9 → 2.9–3.3 | 1.8 → **2.1** | 65–75 → 12–18 |
| heal | 37–46 → 21–29 | 36–45 → 20–28 | 9.1–9.3 → 3.9–4.1 | 2.4 → 1.35 | |
| dense: cold start | 21 → 24 | 21 → 23 | 0.87 → 0.38 | | |
| partition | 10 → 11 | 10 → 10 | 0.88 → 0.77 | 1.6 → **2.1** | 2.9 → 0.2 |
| heal | 10 → 9 | 9 → 8 | 0.71 → 0.34 | 2.3 → 1.16 | |

**The lab found 2 and 0 late withdrawals in the chain without the patch, and 9 and 13 with it,** some 20 s after the loss. Every table was right, and no session was reset. The cause was not traced. The suspects are that a wave turns off the pauses of output's rule 6, and the missing rule for colleagues' routes.
The last small change was to hold a backup as usual if we have given up on its source. The one run before it took 49 s for the partition, and had 60 late withdrawals.

**Idle.** The simulator with 10 ms links and a core for each router. Cells are seconds until clean, unordered and then ordered, as the mean of two seeds. Bold ones miss the tenth. Returns vary by about 0.2 s with the redials.

| | cold start | small cut | its return | carrier's cut | its return | partition | heal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tiered | 0.76 → 0.82 | 1.11 → 1.03 | 1.60 → 1.70 | 0.93 → 0.96 | 1.89 → 1.88 | **1.11 → 1.24** | **1.74 → 1.99** |
| dense | **0.55 → 0.94** | 1.02 → 1.01 | 1.68 → 1.66 | 0.94 → 0.97 | **1.58 → 1.96** | 1.95 → 1.26 | 3.05 → 1.91 |
| chain | **1.33 → 2.20** | 1.73 → 1.75 | 1.67 → 1.33 | 1.11 → 1.20 | 1.85 → 1.90 | 2.11 → 2.02 | **1.53 → 2.50** |

Idle partitions take a fifth to a ninth of the turns, and cold starts a quarter to three fifths.

**An unrelated change** is one new prefix every 50 ms, in the idle tiered mesh, with `--probes`. Cells are its median and its slowest 1% in milliseconds, from one seed. In the cold start and the heal, some routers cannot be reached at first.

| | cold start | carrier's cut | partition | heal |
| --- | --- | --- | --- | --- |
| a core each, unordered | 30; 177 | 40; 70 | 40; 70 | 30; 123 |
| ordered | 30; **557** | 40; 70 | 40; 70 | 30; **281** |
| `--cores 2 --slowness 3`, unordered | 940; 2,807 | 249; 800 | 829; 1,705 | 848; 1,788 |
| ordered | 433; **5,459** | 184; 678 | 314; 905 | 291; 1,046 |

## Options

These ran on earlier forms of the patch, in which a wave began at 256 rows unless stated.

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
**But the partition's prefixes rose, from 1.34 to 1.58 times the fewest,** and a wait without bound did no better. The likely cause is that a wave ends before the last link is found cut, and so announces dead backups that a question would have caught. That was not traced.

**Why no rule can be both strict and always ordered.** A neighbor that waits for a long chain behind it sends exactly what a neighbor sends that is never done. WAIT believes such a neighbor for 8 s. With 2 s, only evidence from others can extend a wait, and a router far ahead of the wave has none.
Heartbeats that report progress further up would tell a stuck neighbor from an honest one, but not a forging one. Believing a report only when two ASes make it would stop one forger, at the cost of a steady flood. Neither was built.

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

**The way out is a change's duration:** begin a wave only when large changes have kept coming for a second. Idle repairs are over by then. That depends on the hosts' load in effect, which the design rules out, so it is not in the patch.
One trial applied it to changed rows but not to tables. It left all six idle cuts in the tiered mesh and the chain within 2% of unordered, or faster. It was not run on crowded hosts.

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
- I expected the bound to cost little, and it did in events of a few seconds. Its cost grows with the length of the wave.
- Names were first written when a row was stopped, outside any round. The monitor caught a catalog being shown to a neighbor after its route had gone.
- A recipient whose buffer was not empty at the start of a round missed its "busy", and no later turn made up for it.
- "Done" could follow a first table while our own prefixes were still being originated. The check of "done" found that in the first 200 seeds.
- Suspending merges while any neighbor was busy let a liar leak rows for ever. It now follows our own waiting.

## What passes, and what was never run

- The order's 18 unit tests and 40 stories pass, and so do the router's unit tests. One of those was changed: in `ALargeTableIsAskedAboutOnlyInPart` the backup's source now abstains, since a wave would replace the questions that it counts.
- The stories show that one loss crosses each session in one wave, with no route between ASes outside it, and no question. A neighbor that is never done, paused, cut off or sends routes for ever costs at most 2 s. They also cover upgrades in a wave, a cycle of providers, a deadline, an unrelated change, and a planted early "done".
- Three campaign seeds in four use tiny sizes, and liars falsify markers. No seed failed among 300 plain ones, 120 with features, 90 with a route server, 60 each with liars, overlaps and upgrades, 30 with upgrades and overlaps, 12 with MEDs, 11 with storms and 3 with reloads.
  Those, the other stories and the linter ran before the last rebase. After it, 90 plain seeds and 30 with upgrades ran again. An earlier form failed `--meds` seed 45 with a wait of 8 s, which did not recur with other timing and was not traced.
- **The monitor is less strict in one way.** While markers show a wave, it lets routes and withdrawals wait, for at most 2 s after a neighbor became busy or another delivered. Its deadlines are unchanged. That change still needs an independent check.
- **Never run:** the system tests, the sanitizers, the fuzzers, the dissector's change, a quiet machine, more than 600 daemons, several machines, and real daemons beside e0211dd8, BIRD, `[fib]`, reflectors, route servers or siblings. No test has a neighbor that is slow to read while it is busy.

## What is left before it can land

1. **Keep promise 2 under overload.** Repeat the chain of 200 on one core. Try keeping rule 6's pauses at routers that have given up a wait, and the rule for colleagues' routes below.
2. **Decide the idle requirement.** Either accept the cost in deep chains and cold starts, or let a wave begin by its duration, tables included, and measure that on crowded hosts.
3. **Decide the bound.** Run the overloaded cold start unordered, bounded and unbounded, and then the 10,000. If bounded is much worse than unbounded, the choices are heartbeats with WAIT's 8 s for a forger, or pacing the routes of a neighbor on which we have given up.
4. **Trace the partition's extra prefixes.** A flooded LOSS could keep the gates closed while a router probes its own links.
5. Run all of CI, with the sanitizers and the system tests. Tests with two Kestrels and more than 256 prefixes now begin with a wave.
6. Write system tests with real daemons: e0211dd8, BIRD, `[fib]`, a reflector, a route server, siblings, a slow reader, and `upgrade` from e0211dd8 and in a wave.
7. Add a fuzz seed with markers, a test of the record's decoder and of the dissector, and a saved state with markers.
8. Check "done" on routers that let lone changes pass, and the stages between colleagues. The monitor checks only the final "done", on routers that allow no lone change.
9. Close these known gaps:
   - An unrelated change of more than 16 rows waits at closed gates. So does a lone one at the next router, if it left late after a hold or the kernel.
   - A lone new route can pass withdrawals that a gate has stopped, and so may trip a tight prefix limit. No campaign has shown it.
   - ANSWER_ROUTE is not barred by a gate, so it may vouch for a route whose withdrawal is stopped.
   - A cycle of providers is not detected. It costs a wave up to 2 s, and does not count as done at once.
   - The prototype let a colleague's route through a network to which we had also lost a link pass after 4 s. That is not built, and a chain of 1,000 once missed promise 2 without it.
   - A kernel that refuses a route for good keeps its router from saying "done", so neighbors stop waiting for it.
   - `explain` does not say that a route waits for a wave, and no command or metric shows `waves()` or `give_ups()`.
10. Measure what the patch costs one large router, and in standard BGP.
11. Write the changelog. Then try deleting rule 6 and `crowding`, and slowing BFD behind closed gates.
