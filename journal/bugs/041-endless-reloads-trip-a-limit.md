# Reloads that followed each other for over 10 s tripped a neighbor's limit

**Found by.** The project's own journal.

**How it showed.** Reloads swapped one half of a table for the other, faster than the table could be walked. After 10 s the provider,
whose `max_prefixes` fitted either half, ended the session.

**Cause.** New routes wait for the walk, but after 10 s they went anyway, from a table that was judged by a mixture of policies.

**Fix.** After 10 s it is the next reload that waits, until the walks have ended and for a second more. New routes then leave from a
table of one policy. Earlier reloads do not wait, so a mistake can be taken back before its routes leave.

**Test.** `tests/system/operations/test_endless_reloads.py`.

**Cost.** Under such a stream, new routes wait for 10 s and the walks under way, and so does a reload for those walks.

**What remains.** New routes go anyway after 30 s, as they must not wait for ever. It takes walks of over 20 s, or RPKI changes without a
break, to get there.

`test_a_swap_that_is_held_up_trips_no_limit` pauses the daemon for 31 s during the walk, and is expected to fail: the provider held 71,872 prefixes for an import rule, and 77,084 for
an export rule, in place of 60,000. A walk of over 60 s must break either this or promise 3. For a shorter one or a pause, a fix seems possible and has not been tried: let the 30 s
run only while further changes come, and let RPKI records wait as reloads do.
