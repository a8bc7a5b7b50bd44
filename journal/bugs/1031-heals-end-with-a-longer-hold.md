# A crowded heal ends with a longer hold (1031)

**Open.** It is a regression against e0211dd8, and it has no test yet.

**Found by:** a comparison among 2,400 daemons on 32 quiet cores, with [the usual mesh](../where-the-time-goes.md), `--seed 8101 --cut partition --brief --rounds 3`.

**How it shows:** Most heals end with a hold of about 1.5 s, or twice that, where e0211dd8 has none or one of 0.75 s. All tables end right. Each row below has nine heals, and each pair of rows ran in turn.

| commit | median time from 90% to the last router, s | heals with a hold of over 1 s | median heal, s (range) |
| --- | --- | --- | --- |
| e0211dd8 | 0.71 | 0 | 7.34 (4.20–8.94) |
| 3c5d456b | 1.51 | 7 | 8.82 (4.21–11.03) |
| 2df59e4f, the same daemon | 1.13 | 6 | 8.37 (3.99–10.08) |
| that with the patch below | 1.54 | 7 | 8.75 (4.14–9.28) |

**A wrong guess.** A route stays for 1.4 s if its backup is a colleague's and can be asked about, and for 0.7 s otherwise. [Questions by example](../asking-about-loose-routes.md) moved the routes outside catalogs into the first kind, which fitted the factor of two.
[A patch](../experiments/questions-lengthen-no-stay.patch) gives those stays their old length, and has a test. It left the heals as they were, so it was not kept. The partitions' worst tail was 0.62 s with it and 1.43 s without, but their median tail was longer.

**What to try next:** `patience` in `questions.cpp` is 1.45 s, which fits as well. So an ASK_ROUTE may go unanswered, or its answer may be barred for that long, when a session has just returned. Log the questions that run out in a heal.
It is also not shown that the questions are the cause at all. Running the mesh with that feature's bit turned off would settle it.
