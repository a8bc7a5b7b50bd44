# Reading the checks that poor links changed

| change | verdict |
| --- | --- |
| The simulator's model demotes where the router says that a link is poor | Sound, as `check_poor_link` judges the grounds and the 45 s. It accepts one suspicion as grounds where two are needed; `OneOutageIsForgivenAtOnce` covers that. Only stories demand that a bad link becomes poor |
| Its campaigns add findings of loss, and switch forwarding | They add faults and remove none. The new draws shift the seeds of `--features` |
| The history check lets an offer be passed over, prepended or demoted during a penalty | As strict as the new rule allows: the only route must stay, a mark without two cuts is a finding, and none may remain at a checkpoint. It allows 45 s from any second cut in a minute, which is more than the daemon takes. No planted bug tests a needless mark |
| With `--bfd`, it took pauses and crashes as grounds too | Too loose, and it hid bug 1062. Only cuts count now |
| Checkpoints wait until no link is poor | Sound. A penalty that never ends breaks the limit on settling |
| Planted bugs avoid the times of penalties | Needed, and each must still be caught |
| The lab waits until only lossy or suspect links are poor | Stricter. It adds a condition, and the oracle is unchanged |
| The harnesses turn forwarding on in new namespaces | Needed, since tests with `[fib]` expect transit. A test that needs it off must say so, as `test_poor_links.py` does |
| The fuzzer of BFD | Stricter, as it now reads the tally back too |
| `ReturningLink.MustAlsoLastASecondAfterARelapse` spaces its cuts by 12 s in place of 5 | Made after the others, and unread by anyone else. At 5 s the link is now poor. Its limits are unchanged, and 12 s is still a relapse |
