# Reading the checks that changed with ADD-PATH groups

| change | verdict |
| --- | --- |
| `bench/large/expectation.cpp`: a reflector with ADD-PATH passes over a refused path | It is as strict, and now right. The manual gives a client "at least the best two" of the routes that it may have. The model still expects one exact set, and is unchanged without ADD-PATH. |
| The same file: a transit customer gets one path with ADD-PATH | It is as strict, and now right. The manual gives such a neighbor the routes that share traffic under `multipath`, which that load leaves at 1. |
| `Draws` moved from `shared_rules_test.cpp` to `random_rules.hpp` | The draws are the same. |
| `long_job_test.cpp`, `stranded_prefixes_test.cpp` and `ScriptedRouter` | They follow renamed interfaces or add hooks. No assertion is weaker. |

`PathGroups.GiveEachItsDue...` compares each client with `PathSender::report`, so it checks the sharing and not the choice of paths. `test_paths_at_random.py` checks the choice with a model of its own.
