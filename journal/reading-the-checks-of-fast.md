# Reading the checks of quick BFD and of returns

A model that did not write the change read each changed test and checker.

| file | verdict |
| --- | --- |
| `tests/sim/model/monitor_links.cpp` | Stricter. It has one more rule, and no bound was widened. It does not demand the new speed, which only the stories do. |
| `tests/sim/world/heartbeats.hpp`, `node.cpp`, `network.hpp` | The same unless a link is quick. No stall slows the simulated pace, which is the harder case. |
| `speaker_test.cpp`, `link_judge_test.cpp` | They only gain tests. |

## Seed 81 of `campaign --rests`

It failed on 3a5d69de too, and the fault was the simulator's. A router restarted within 23 ms, and its link was cut 0.3 s later.
The simulated BFD never missed a packet, so both routers were told that it was up and resting, which allows 3.4 s. But its record said that it had not been heard again yet, so the monitor demanded the 2 s of a link without BFD.
The record now agrees with what the routers are told. No bound has changed.

## `test_both_links_are_silent_on_a_quiet_host`

It failed once among other tests on a busy host, although it is marked to run alone. Its customer has neither BFD nor catalogs, so it meets neither a witness nor an exchange, and it ends before any link returns.
A delay of 0.1 s gives that failure ([bug 621](bugs/621-two-kernels-back-each-other-up.md)). The failed run's log was not kept, so this cause is inferred. With twelve runs at once on three cores, all passed with and without the change.
