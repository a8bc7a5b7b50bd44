# A BMP collector that read 3 kB a second was dropped every half minute

**Found by.** A model testing the connectors.

**How it showed.** The log said "Connection timed out", and each new connection began the table again.

**Cause.** `TCP_USER_TIMEOUT`, which was set to notice [a vanished host](new-vanished-collector-stays-up.md). Linux also applies it to a closed window whose probes are answered, and a reader opens its window only after much of its buffer.

**Fix.** `ReaderWatch` asks two questions apart, every 5 s. A host is lost if it has answered no probe or retransmission for 30 s. A program is lost if it has taken no byte for 480 s, which is RFC 9687's time for a BGP neighbor.
Both are timers, since only time tells silence. No shorter limit can find a program that has stopped reading, because until its window opens a slow one sends the very same packets.

**Test.** `tests/system/connectors/test_slow_bmp_collector_is_dropped.py`, and `ReaderWatch` among the unit tests.

**Cost.** A collector that hangs is dialled again after 8 minutes, and not 30 s. Before Linux 6.15 and without `CAP_NET_ADMIN`, a host that vanishes behind a long-closed window may be noticed only after four and a half minutes, by Linux's own probes. That was not run.
