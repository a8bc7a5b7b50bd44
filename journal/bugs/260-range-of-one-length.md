# `kestrel-members` left out a route set's entry such as `13.0.0.0/23^24`

**Found by.** A model testing the operator's tools.

**How it showed.** The member's list lacked the entry, so the route server rejected its /24s. Nothing said so.

**Cause.** bgpq4 reads `^24` as the lengths from 24 to 0 (`sx_prefix_range_parse`; its source is the same in 1.9 and 1.17).

**Fix.** A route set is expanded with `-d`, under which bgpq4 prints each range as it has read it. Those that end at 0 are added to the list.
`--more-specifics` and bgpq4's `-m` apply to them as to the others.

**Test.** `test_a_range_of_one_length_in_a_route_set_passes` and `test_an_ipv6_range_of_one_length_is_listed`, in
`tests/system/test_member_mishaps.py`, with the real bgpq4. Both failed before.

**Cost.** It relies on the wording of one line of bgpq4's trace. If that changes, the entry is left out again, and those tests fail.
