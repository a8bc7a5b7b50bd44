# 1062: With `bfd = true`, stalls counted as flapping

A daemon that was paused twice for 1.5 s lost its session each time, as `bfd = true` asks. Both ends then called the sound link poor, which moved the routes a second time.

A reset by BFD alone is no longer an outage. At the default times TCP has proved a real cut before BFD ends the session, so that still counts. With much shorter times it may not, and such a link is then not damped.

Test: `test_pauses_that_make_bfd_end_the_session_are_no_flapping` in `tests/system/test_poor_links.py`. The history check no longer excuses a penalty after pauses or crashes.
