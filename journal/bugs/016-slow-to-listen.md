# A restarted daemon took 15 s to begin listening (not reproduced)

**Found by:** the history check, in version 0.1.0's time: one of about 670 restarts, at a load average of 400.

**What was run:** A daemon with one neighbor was killed and started 700 times on two cores that some 80 other daemons shared, while
the machine's load average was about 100. Until its port took a call, the median was 9 ms and the longest 59 ms.

**What is known:** Before it listens, the daemon reads its files and builds its router. That is processor time, of which a daemon
at that load got a millisecond or two a second. That would explain 15 s, but the record is gone. The brief lets a restarted daemon lag.
