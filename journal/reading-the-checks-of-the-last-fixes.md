# Reading the checks of the last fixes

A model that wrote none of these changes read them. None moves the latest time of a promise. Each of the first six excuses a little more than before, in the case that it names.

| change | verdict |
| --- | --- |
| `note_end_during_outage` in the simulator's monitor | It allows an earlier last resort for a route that was replaced while its link was suspect. The router cannot know how old that news is, so the old rule was wrong. A story fails with it. |
| `end_of_detection` | A resting BFD that stopped just before a cut gets the time that it gets in any other cut. The case with BFD running is unchanged. |
| `count_moves` and `hear_marker` | More changes count as grounds for a wave. A wave without any grounds is still reported. |
| Liars stop asking 30 s into `settle()` | That is a change of workload. They were meant to stop 30 s after the last fault, and the end of a penalty restarted that time. Their other lies go on. |
| `is_let_pass` and `end_of_gates` | They differ only where `Sizes::sweeps` is set, and follow that rule. |
| `suspicion.cpp` in the history check | One more suspicion is allowed if the neighbor is paused a second after a cut, before TCP's next try. Planted records stand on both sides of that second. |
| The marked test of bug 816 | Its seed now passes, and a story without a mark replaces it. Another seed still shows the bug. |
