# A frozen neighbor's backlog passed for a sign of life

**Found by:** repeated runs of `test_backlog_in_short_segments.py`, a test of [bug 10](010-cut-heals-during-pause.md).

**How it showed:** A Kestrel was paused and cut off for 6 s in the middle of a transfer at 96 kbit/s. Its route stayed for 18.3 to 20.8 s, where promise 2 allows 14.
With a password that happened in 17 runs of 50. With IPv6 it happened once in 40 runs, and not in 310 more.

**Cause:** `LifeWatch` took two successive looks that found short segments for a sign of life. A temporary log of each look showed two ways in which a backlog can give those.

- Linux's count of segments includes repeated ones, so bytes also had to be no multiple of the segment size. With a password, Linux reports a size of 1,460, but full segments carry 1,440 or 1,428 bytes. A look that found one new segment and one repeated one therefore counted as short.
- A backlog can end in two short segments, such as 2,097 bytes in three segments at a size of 1,428. If a look falls between them, both looks are short. The failure with IPv6 was not caught in a trace, but its log fits: the routes returned at the first look after the last byte.

**Fix:** Bytes are not short if a whole number of full segments explains them, with up to 40 bytes of TCP options in each. After a cut with which BFD stopped, short segments must also keep coming for longer than a resent burst lasts, since those that end a backlog arrive together.
A short segment after a gap counts as before. No timer was added.

To ignore all of TCP's bytes until BFD returns was considered, but not built. A live neighbor whose BFD is filtered from a cut onwards would lose its routes in spite of its keepalives.

**Test:** `FullSegmentsWithASignatureAreNotShortThoughSomeAreRepeated` and `TheShortSegmentsThatEndABacklogAreNoSignOfLife` in `tests/unit/router/life_watch_test.cpp` fail with the old rules. Two tests beside them have a live neighbor.
The system test's case with a password is no longer marked. It passed 240 runs, 60 at a time on three cores, in at most 11.0 s. The case with IPv6 passed 60, in at most 11.7 s.

**Cost:** If BFD stays silent after a cut, a stream of small updates shows life after about 0.6 s, where it took 0.2 s. That is by arithmetic.
In 32 trials with BFD filtered from a cut of 2.5 or 4.5 s onwards, and from 0 to 2,000 new routes a second, no live neighbor was judged lifeless, with or without the change.

**What remains:** The size of segments is still only evidence. A short segment that a frozen neighbor's TCP resends alone, after a timeout late in its backlog, would pass for a keepalive. No trace showed that.

The cases at 256 kbit/s take up to 13.3 s. In the slowest one traced, the verdict came after about 11.3 s. The observer's acknowledgements wait in the same slow queue, and its own link was suspect until about 13 s.

**Broken by the first version:** It renamed the record `short segments` of the upgrade's state, so a model testing it had an upgrade from the previous program refused after a short cut.
That record is read and written again, and the new one is optional. `test_upgrade_during_a_doubt.py` checks the names, and fails with the first version.
