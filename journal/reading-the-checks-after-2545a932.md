# Reading the checks that changed after 2545a932

A model that wrote none of these changes read them, and tried the fixes on real daemons. No fix was taken out.

## Changed tests and checkers

| change | verdict |
| --- | --- |
| `test_distant_reflectors_flap_in_step.py` | Stricter. It lost its mark, has two more cases, and checks the state as well as the rest. It takes any 3 s without a change in place of the 3 s after a minute, but reflectors that flap in step never have that state |
| `test_routes_of_a_crash_under_another_protocol_are_cleaned` | It asks less on purpose: a start no longer sweeps up after 0.3. It compares the whole kernel as before, after `--clean-kernel` |
| `test_rules_beyond_the_limit_wait` | Stricter. It wants the numbers of rules in place of a warning |
| `test_aggregates.py`, `test_second_short_cut.py` | The first only gained assertions, and the second only lost a helper to the harness |
| `tests/history/check/suspicion.cpp` | Looser by 1 s, with reason: a neighbor that pauses before TCP has resent looks as if the cut had gone on. Planted cases hold both sides of the limit |
| `tests/sim/model/monitor_order.cpp`, for sweeping | Looser only where `Sizes::sweeps` is set, and no campaign in CI sets it |
| the model's `note_end_during_outage` and `end_of_detection` | Each excuses one narrow case, and has a story. The latest time for a withdrawal does not grow |
| the model's `count_moves` and `may_be_given_up` | Looser: more prefixes may count as part of a wave, and so may wait at its gates. Both follow from how a router counts a large change. Neither has a story of its own |
| liars stop asking 30 s into `settle()` | A lighter workload, with reason: routers cannot be at rest while new questions arrive. Lies during the faults are unchanged |
| the marked test of bug 816 | Replaced by a story without a mark, which is stricter |
| `tests/sanitizer` | It calls the sanitizer's own operators, so it hides no report. It does not guard `malloc`, `new[]` or aligned `new`, so a fork could still meet a lock held there |

## Under the sanitizers

The 17 new or changed real-time cases ran 20 times each at 101a901f, 354f4e85 and ca6fc78e, four to a core, and all 1,020 runs passed. So did 20 runs of `sanitizer_tests`.
`test_a_silent_sources_path_goes_in_time` came last, and passed 20 of 20 too. It waits exactly as long as promise 2 allows.
The eight cases for bugs 927, 1036, 1330 and 1331 all fail on 2545a932, given 12 s for each wait.

## Originated default routes (bugs 1330 and 1331)

[A script](experiments/own_defaults_at_random.py) draws lines of three to five routers, in a full mesh or with a reflector. It varies the way of originating, ADD-PATH and `send_backup`, and may put BIRD or e0211dd8 among them.
Providers then fail singly and all at once, between drains, reloads and upgrades. It follows the kernels' routes, and sends no packets.

Of 160 networks, nine looped. Each had a drained provider or an e0211dd8 that originated a default ([bug 1360](bugs/1360-own-defaults-left-over.md)).
In the 96 that were checked at every step, a full mesh with neither always had a way out while any provider offered one.
Those 96 also ran on 2545a932, but so many at once that the kernel fell behind by seconds. So 24 that had differed for the worse or looped were run again, with lists of 300 prefixes in place of 3,000.
In those, a router's way out was gained 231 times and lost 5 times, all 5 during a drain. A discard became a loop 9 times, and a loop a discard 6 times.

## Resetting a patient socket (bug 1036)

Each case ran once with BIRD and once with FRR, with a hold time of 180 s, on a socket that had just been made patient.

| case | result |
| --- | --- |
| `disable`, `reset` or a stop with two signals, while the neighbor runs or is paused for 3 s | the NOTIFICATION arrives |
| `disable` or `reset` while packets are dropped for about 0.1 s | it arrives |
| a stop with two signals during such a drop | **it is lost**, where 2545a932 delivered it |
| a kill or a stop with `graceful_restart`, with and without a cut | the neighbor keeps the routes until the daemon is back |

The loss was left. The second signal asks not to wait, and the neighbor's next packet is answered by a reset.

## The package's `postinst`

It ran with stand-ins for `systemctl` and `kestrelctl`, for an upgrade that works, one that fails and a daemon that lacks the command. It ended with 0 each time, and never restarted the daemon.
A daemon of 0.3 gets the advice to run `kestrelctl upgrade`, which cannot help it.
