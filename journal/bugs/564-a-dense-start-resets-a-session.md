# A dense cold start can still reset a healthy session

**Found by:** the lab, in one of three runs of 1,000 dense daemons on 8 cores, with seed 56200 on Linux 6.18. [Bug 561](561-starved-handshake.md) had been mended.

**How it showed:** One of 7,500 sessions ended in the cold start, because a hold timer expired.

**Cause:** Not traced, since the logs were not kept. Five dense starts on Linux 7.3 had no reset. In dense starts the routing thread is up to 9.5 s late with a keepalive,
so sessions depend on the second thread. By reading, that thread sends nothing while the routing thread holds the socket's lock in the kernel, or sleeps on a lock that the log's starved thread holds.

**Attempt:** Turns of 12 ms in place of 30 cut the lateness to 3.8 s in one dense run. But with many origins it was still 8.4 s, so they were not kept.

**Test:** The dense case of `test_thousand_daemons.py` is marked. No test forces the reset. **It is still open.**
