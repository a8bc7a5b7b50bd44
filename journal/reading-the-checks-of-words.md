# Reading the checks that the new words in rules changed

A model that did not write the change read each of them.

| test | change | verdict |
| --- | --- | --- |
| `operations/test_reasons_and_hints.py` | two cases pinned that rules cannot change extended communities | As strict. The old refusals are now wrong by design, and each case still demands a refusal with its hint |
| `test_monitoring.py` | more metrics, and a malformed UPDATE | Stricter. No assertion went |
| `unit/config_file/rule_changes_test.cpp` | draws from 15 conditions and 13 actions, not 10 and 8 | The same property and bound. Each old word is drawn about a third less often, in exchange for the new ones |
| `unit/router/shared_rules_test.cpp` | six more seeds | Stricter. The old seeds draw as before, since each new draw is behind `has_other_words` |
| `unit/config_file/rules_test.cpp`, `route_server_test.cpp`, `unit/fib/buckets_test.cpp`, `fuzz/communities.cpp` | additions only | Stricter |

No checker of the simulator, the history or the lab changed. None of them generates the new words or weights.
