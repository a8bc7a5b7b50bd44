# Two peers' kernels fall back on each other

**Found by.** CI, in which one packet circled in `test_both_links_are_silent`. A model traced it with `ip monitor` and `history`.

**How it showed.** A customer fell silent at two peers, 0.2 s apart, on a busy machine.

**Cause.** A router moves its kernel to the backup as soon as a link is suspect, but changed its best route and withdrew its own only 108 ms later.
If the second peer suspects its link in that time, its kernel still has the first as its backup, and packets circle until a withdrawal arrives. So the test has about 90 ms of slack.
That wait is the route's [stay](new-stays-that-cross.md). CI's log cannot show that its first peer was late, but a pause gives the same symptom.

Circled packets in six runs each, twelve at once on two cores:

| the second silence | the first peer | 6ccd5251 | e18f0ea9 |
| --- | --- | --- | --- |
| 0.2 s later | runs | 0 in all | 0 in all |
| 0.2 s later | is paused for 0.1 s in that wait | 0 in all | 1 in one |
| 0.2 s later | is paused for 0.22 s | 1 to 10 in five | 1 to 10 in all |
| 0.03 s later | runs | 10 to 21 in all | 10 to 20 in four |

**Still open.** The brief allows a circle that ends by itself, and these packets are lost either way, since both links are silent.

**Failed attempt.** The invariant was that the kernel leaves a doubted link only when the table does, whose stays never cross. The build left out `NexthopPool::step_around`. All three tests of the circle then passed, in one run each.
But the common case paid for it. With one silent link and a peer's backup in an UPDATE, the kernel moved this long after the suspicion:

| our AS number is | today | with the attempt |
| --- | --- | --- |
| lower than the peer's | 0.01 s | 0.10 s |
| higher | 0.01 s | 1.80 s |

So it would lose 1.8 s of deliverable packets in a single failure, to save 0.1 s of undeliverable ones in a double failure. Any order between two routers makes one of them wait, since neither can know that the other's link still works.

**Test.** `test_the_second_link_is_suspect_before_the_first_withdrawal` in `tests/system/deadlines/test_circle_of_three.py`, which is marked. `test_both_links_are_silent` can fail on a busy machine, and is marked too. `test_both_links_are_silent_on_a_quiet_host` is the same case, unmarked, and runs alone.
