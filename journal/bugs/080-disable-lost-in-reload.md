# A reload enabled a disabled neighbor

**Found by.** A model testing the operator's tools.

**How it showed.** A reload that renamed the neighbor and changed its hold time, or replaced it with a range, brought
the session up.

**Cause.** A neighbor was known again only by all its session keys or by its name, and one that was down never passed
into a range.

**Fix.** It is also known by its address and AS, which rank above the name, so names can be swapped. A neighbor that is
disabled, drained or down over its limit passes into a range of its AS, if the sessions that are up leave room.

**Test.** `tests/system/operations/test_disable_lost_in_reload.py`, and `test_staying_down.py` for limits and swapped
names.

**Cost.** None measured.

**Broken by the first attempt.** A model testing the fixes found three faults. An address alone counted as a match, so a
new neighbor of another AS inherited the disable. A deleted neighbor that was disabled took an established caller's
place in a full range. And a reused name still beat address and AS if `local_address` changed too. The tests are
`test_new_neighbor_inherits_disable.py`, `test_removed_neighbor_evicts_caller.py` and
`test_disable_lost_to_a_reused_name.py`.

**The same kind:** A deleted neighbor of another AS whose session was up also took a caller's place in a full range. No neighbor
from outside a range now does, unless it has the range's AS; `test_removed_live_neighbor_evicts_caller.py`.

**The same kind:** A neighbor without a `name` is named by its address, so a new one of another AS at that address inherited a
disable or a drain. A model trying to break the fix found it. A default name now matches nothing, and a caller stays in a range only if
the range keeps its AS; `test_unnamed_neighbor_inherits_disable.py`. The rule is in `core/config/succession.hpp`, for the reload, `plan` and
the guard against emptied lists alike. An unnamed neighbor whose `asn` changes is now removed and added, so its counters start again.
