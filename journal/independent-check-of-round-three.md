# An independent check of ordered repair and the new features

A model that wrote none of the daemon listed what the brief and the manual promise, and checked that against what real neighbors sent and got under faults.
[The check of 0.4](independent-check-of-0.4.md) came before it. `tests/history/fresh.py` [repeats it](../tests/history/README.md#the-whole-check-with-fresh-seeds) with fresh seeds.

## What the history check lacked

`kestrel-history` already judged the five promises exactly, with catalogs, route servers, reflectors, kernel tables, BIRD, FRR, reloads and upgrades. It also knew the penalties of poor links.
But its campaigns had no aggregates, conditional or default routes, new words in rules, FlowSpec, ADD-PATH, lossy links or `doctor`, and only one version of Kestrel. Its report did not say whether any wave took place.

Each of those features changes what a route is, so each would have needed changes throughout its replay. They got a smaller check of their own, `tests/history/together`, whose oracle computes the whole mesh from the manual.
The history check gained only a count of markers, and a script that mixes two versions.

## The promises, and what covers each

H is `kestrel-history`, and T is `together`. Both had kills, pauses, cuts in one or both directions, reloads and upgrades, overlapping with churn.

| promise | source | covered by |
| --- | --- | --- |
| 1. No installed path has the router's own AS | brief | H, in every table and announcement. T, in every announcement to a scripted neighbor |
| 2. A lost route is withdrawn within the hold time plus 5 s | brief | H, for each judged prefix. T more coarsely, also for FlowSpec rules, aggregates and ADD-PATH |
| 3. Every router and kernel is right within 60 s, with no loop or black hole | brief | H and T. T also sends packets across the mesh |
| 4. Only installed routes are advertised, and within the business rules | brief | H. T checks the business rules throughout, and the rest at checkpoints |
| 5. Nothing from before a crash | brief | H. T only at checkpoints, where a restarted router must have lost its `filter` |
| Full tables, slow readers and short faults end no session | brief, promises.md | H for every session. T for each session's last end in a round |
| A slow reader delays nobody, and ends with the latest state | brief, output.md | H and T. Its memory is not measured |
| A cut link is out of use within 3 s, and back within 3 s | promises.md, links.md | H |
| A lost route with a backup is replaced, and not withdrawn | promises.md, output.md | H |
| Waves break no deadline, and leave nothing behind | order.md | H, whose reports counted 600 to 43,000 markers a campaign. T, with 2,400 groups from each of two sources |
| A poor link's penalty has a cause, withdraws nothing and ends within 45 s | links.md | H for flapping. T for flapping and 10% loss, but only that it ends |
| Neighbors that share output get exactly their own routes and tags, also from writer threads | output.md | T, at a router with over 30 customers, of which 2 to 4 record. H, at a route server with about 30 clients |
| An upgrade ends no session and loses no state, also from e0211dd8 | restarts.md | H and T, with routers that stay on e0211dd8 and routers that leave it |
| A helper of a graceful restart keeps the deadline | restarts.md | H |
| A reload leaves the routes that its rules give | configuration.md | H and T |
| `from`, `med`, `all_communities`, `extended_community`, `next_hop`, `PEER`, `add_med`, `remove_med` and `set_origin` act as described | configuration.md | T, in every announcement |
| An aggregate is announced while a part is learned, and hides its parts from providers and peers | origination.md | T at checkpoints |
| A standby route is announced only while its condition holds | origination.md | T at checkpoints |
| `default_route`, also with `"while-provider"` | configuration.md | T at checkpoints |
| A FlowSpec rule is valid only along the best route, follows the business rules, goes with its session and drops packets | flowspec.md | T |
| An ADD-PATH client gets the best path, at least two, and none that is dead | paths.md | T, which also has ADD-PATH on about one in seven sessions between Kestrels |
| `doctor` is silent on a healthy router, and names each session that is down | operations.md | T at checkpoints. It lets `flapping_session` and `oscillating_prefix` pass |

**Not covered.** These are left to `tests/system` and the simulator.

- The order of a wave's stages, and its rules for overloaded and packed hosts.
- How soon loss is found, the loss of large packets, and the times of quick BFD.
- That an aggregate reaches a neighbor before its parts leave, a standby for its own prefix, and conditions that depend on each other.
- FlowSpec in IPv6, with rates or with other makes, and `doctor`'s other findings.
- Packets during an upgrade or a failover, TCP-AO, and the limits.
- Scale: the largest mesh had 80 routers and 60,000 prefixes.

## Results

The check ran from 1d1a5d67 to af7bf414, on 8 cores that mostly had two or three times as many campaigns as `fresh.py` gives them. It found two faults of the daemon, and both are mended.

| check | campaigns | reported something | judged in the runs of `fresh.py` |
| --- | --- | --- | --- |
| H | 50 | 3 | 170 million announcements under 3,760 faults. The slowest withdrawal took 12.3 s of 14, and the slowest convergence 41 s of 60 |
| T | 47, of which 4 had sanitized daemons | 6 | 18.6 million announcements, 368 upgrades and 303 poor links |

The first seeds of those runs were 779875231, 533435963, 125339135, 686343404, 184500340 and 314318240. Only the last two runs had the fix of bug 1300.

### What was reported

| report | whose fault | outcome |
| --- | --- | --- |
| H `waves` 125339147: a link that dropped packets was still in use after 3 s | the daemon's | [One cut counted as three outages](bugs/1300-one-cut-counts-as-three-outages.md). It is mended |
| H `servers` 125339153: two suspicions for one cut | the checker's, and a known false alarm | The neighbor was paused 0.5 s after the cut, so it showed no fresh sign of life, as links.md describes. The checker allowed for a pause at the cut's end, and now also for one a second later. Planted records on either side of that second test it |
| T 31, 33 and 533435972: a route was held past its deadline | the checker's | The fault's end was stamped after the route had rightly returned. A deadline now runs only while the fault is surely in force |
| T 32 and 34: the same, by 0.1 to 2 s | the checker's, as far as the record shows | The daemons' logs show the sessions ending in time, while the scripted neighbor was reading a backlog at 500 routes a second. When the withdrawal was written is not recorded. The clock now stands still while the reader is behind |
| T 314318243: an ADD-PATH client held a lost path for 20.7 s | the daemon's | [It needed a kernel that stalls](bugs/1301-lost-further-path-outlasts-a-stalled-kernel.md), and is mended |
| The same campaign: two sessions with BIRD ended | the host's | BIRD logged that its loop had stood still for 9.9 s. `history_test` was writing kernel tables beside the check, which its README warns against |
| H `kernel` 314318242, and the kernel campaign of that `history_test`: unchanged routes were sent again | not traced | Both ran during those stalls, and the five promises held. In the examples, the repeat came over a deadline after the offer. Each seed held when it was played again without the other |

### The check can fail

H has a planted bug for each rule, in `tests/history/planted`. For T, the daemons' files were made to depart from the design.

| `--plant` | the files have | reported as |
| --- | --- | --- |
| `leak` | a scripted provider as a customer | a provider's routes at a provider |
| `slow` | a hold time of 40 s | routes and FlowSpec rules held past their deadline, in two runs of two |
| `reset` | a hold time of 3 s | a healthy session ended, in one run of two |
| `specifics`, `standby`, `default` | no `hide_specifics`; the opposite condition; no `"while-provider"` | wrong routes at neighbors |
| `word` | a fixed number in place of `PEER` | wrong communities |
| `filters` | no `install` | rules that are not installed |

The first version of T missed `slow` and `reset`. Suspicion withdraws a cut link's routes whatever the hold time, so one router now stays paused through a checkpoint. And it excused a reset by all the faults of a round, where it now counts only those just before it.

## Other changed tests that were read

| test | verdict |
| --- | --- |
| `test_distant_reflectors_flap_in_step.py` | It waits up to 60 s for 3 s of rest, where it slept for 60 s. It also requires the one stable state, in three cases, so it is as strict. |
| `test_routes_of_a_crash_under_another_protocol_are_cleaned` | It asks of `--clean-kernel` what it asked of a sweep that has been deleted. The assertion is the same. |
| `test_rules_beyond_the_limit_wait` | It now requires exact counts from `plan`, which is stricter. |

## After the last fix

`fresh.py` ran again on 5152381b, which has the last change to the daemon, with 24 otherwise idle cores and e0211dd8 in the mesh. All 47 campaigns held: 24 of H and 23 of T, with seeds from 284553968.
