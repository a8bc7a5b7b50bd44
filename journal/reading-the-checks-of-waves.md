# Reading the checks of waves under overload

These verdicts come from reading commit 1c40577d. No test was run for them.

| change | verdict |
| --- | --- |
| The monitor's 2 s for a busy neighbor grows with `stretch` | It is as strict wherever `stretch` is 1, which is every simulation but the two `OverloadedCarrier` stories. There it allows 20 s, for a documented 19. It reads the factor from the router that it checks, so it cannot notice a wrong one. The unit tests pin that to 10. The monitor's deadline for promise 2 is unchanged |
| `LossesWaitNoLongerThanElsewhere` became `SoDoesAWaveWithLosses` | **It is as exact, but guards a weaker rule.** Under overload, a silent neighbor now holds a wave with losses for 10 s in place of 1. The known issues say so. A new story bounds a withdrawal by 10 s, and a new unit test keeps the 1 s on a packed host without overload |
| The pause in `test_writer_threads_import.py` | It is strict enough. It makes the condition under which writers start, and still fails if they never do. It accepts a start in any burst, and not only the first. On one core it expects no writers |
| The FlowSpec random test skips its 600 rules if `wmem_max` is under 1 MiB | It is as strict where the setting is larger, as on the test machine with 4 MiB. **With Linux's traditional 208 KiB, that case does not run.** The case with 40 rules always does, and the skip states its reason |
| The added wait in `test_a_sibling_sees_a_drain_before_it_loses_the_route` | It is as strict. It waits for any change, and not for the right one. A replacement by the far sibling's route, a withdrawal or no UPDATE at all still fails |

## What the rule can break

**Promise 3 has little slack.** A wave may wait for 45 of the 60 s, and the work that it held back then runs without order on an overloaded host.
The limit is for one wait, and not for one event. After a rest of 4 s, a neighbor that says "done" and then "busy" can be waited for again, so only the patience bounds the sum.
[Two cold starts of chains](where-the-time-goes.md#deep-chains-break-promise-3) took 64 and 71 s, although the rule is not shown to be the cause.

**No way to break promise 2 was found in the logic.** `Waits::wake_overdue` lets a dead route pass the gates 3 s before its deadline, whatever the wave's limit. That leaves 4.5 s, which a router that waits for a core can still overrun.
A row that is also held for another cause does not pass early, and has only the deadline's 1.5 s. The stated 9.5 s supposes the default hold time.

**No random fault meets the rule.** The simulator sets the longer bounds in two stories only, and never changes them in mid-wave as the daemon does.
When the overload expires in a wave that is over 10 s old, that router gives up all its waits at once. That costs time, but no right answer.
