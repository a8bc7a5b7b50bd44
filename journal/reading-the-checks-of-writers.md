# Reading the checks that the writer threads changed

| check | change | verdict |
| --- | --- | --- |
| `ManyOwnRules.CostLittleMoreThanNone` | A failover with rules may cost 7/4 of one without, where it was 3/2. | It stays. The plain failover fell from 17.0 to 5.7 million steps, as its author counted them, so the limit fell from 25.5 to 10 million, and the allowance for rules from 8.5 to 4.3. The steps are exact, and the limits for the load and the reload are unchanged. |
| `LongJob.RoutesOverASuspectLinkAreNoWorkForOutputUntilItReturns` | It passes an empty `finish_flushing`, which every round now calls. | It is as strict as before. |

Bug 1018's tests count steps, and none of them reads a clock.

The tests of memory limits now take their made-up control groups from `harness/control_groups.py`, with the same limits.
The two tests that expect writer threads hide the host's CPU quota, since a small one now forbids those threads.
