# A dense cold start can still reset a healthy session

**Found by:** the lab, in one of three runs of 1,000 dense daemons on 8 cores, with seed 56200 on Linux 6.18. [Bug 561](561-starved-handshake.md) had been mended.

**How it showed:** One of 7,500 sessions ended in the cold start, because a hold timer expired.

**Cause:** Not traced, since the logs were not kept. Five dense starts on Linux 7.3 had no reset. In dense starts the routing thread is up to 9.5 s late with a keepalive,
so sessions depend on the second thread. By reading, that thread sends nothing while the routing thread holds the socket's lock in the kernel, or sleeps on a lock that the log's starved thread holds.

**Attempt:** Turns of 12 ms in place of 30 cut the lateness to 3.8 s in one dense run. But with many origins it was still 8.4 s, so they were not kept.

**A second attempt to trace it** logged each call of the second thread that took over 0.7 s, and why it left any line silent for over 5.5 s. In twelve dense starts on Linux 6.18, with seeds 56200 to 56211, and one on 7.3,
no session was reset, no call blocked, and no cover was refused. So neither of those two guesses was seen. Nine keepalives of the second thread itself came late, after up to 6.2 s of silence.
Either that thread was starved too, or the socket had unsent bytes, and the log did not tell which.

**Test:** The dense case of `test_thousand_daemons.py` is marked. No test forces the reset. **It is still open.**
