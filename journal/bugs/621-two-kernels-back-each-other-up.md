# Two peers' kernels fall back on each other

**Found by.** CI, in which one packet circled in `test_both_links_are_silent`. A model traced it with `ip monitor` and `history`.

**How it showed.** A customer fell silent at two peers, 0.2 s apart, on a busy machine.

**Cause.** A router moves its kernel to the backup as soon as a link is suspect, but changed its best route and withdrew its own only 108 ms later.
If the second peer suspects its link in that time, its kernel still has the first as its backup, and packets circle until a withdrawal arrives. So the test has about 90 ms of slack.
Which timer makes that wait was not traced. CI's log cannot show that its first peer was late, but a pause gives the same symptom.

Circled packets in six runs each, twelve at once on two cores:

| the second silence | the first peer | 6ccd5251 | e18f0ea9 |
| --- | --- | --- | --- |
| 0.2 s later | runs | 0 in all | 0 in all |
| 0.2 s later | is paused for 0.1 s in that wait | 0 in all | 1 in one |
| 0.2 s later | is paused for 0.22 s | 1 to 10 in five | 1 to 10 in all |
| 0.03 s later | runs | 10 to 21 in all | 10 to 20 in four |

**Still open.** No fix was tried. Withdrawing sooner would shorten the circle, but any two routers that fall back without asking can cross while a message travels.
Leaving such backups out of the kernel would slow every failover to a peer. The brief allows a circle that ends by itself.

**Test.** `test_the_second_link_is_suspect_before_the_first_withdrawal` in `tests/system/deadlines/test_circle_of_three.py`, which is marked. The first test is unchanged, and can still fail on a busy machine.
