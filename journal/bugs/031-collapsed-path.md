# On a collapsed path, healthy sessions reached their hold time

**Found by:** the lab, over a tunnel with packets of 60 KB; [suspect-links.md](../suspect-links.md#congested-paths) has those runs.

**How it showed:** 14 to 22 of 1,275 sessions fell. Two daemons repeat it, with 16 sessions that flood a link of 6 Mbit/s with 400 ms
of queue: 22 resets in 40 s with an MTU of 60,000, and none with 9,000.

**Cause:** TCP cannot slow below one segment for each timeout. Sessions that each resend 60 KB a second fill such a path by themselves.

**Fix:** A connection that we dial has segments of at most 9,176 bytes, in both directions, unless it runs on the loopback.

**Test:** `tests/system/sessions/test_collapsed_path.py`; the flood runs with `--full-size`.

**Cost:** More packets on links whose MTU is over 9,216, which no Ethernet has. Not measured.

**What remains:** A call from another make keeps the link's own size. And a path that delivers none of a session's bytes for a whole
hold time is a cut, after which promise 2 leaves no choice. Mere loss is not enough: with a quarter of all packets dropped at random
in each direction for a minute, none of 24 idle sessions fell.
