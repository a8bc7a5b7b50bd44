# One member's missing field stopped every update, or removed it in silence

**Found by.** A model testing the operator's tools.

**How it showed.** An entry without `ixp_id` counted as a second network. With `--ixp`, or without `connection_list`,
its session went with no warning.

**Cause.** A missing field was read as a value.

**Fix.** An address without an id that others have is ignored, with a warning. A member that would lose a session while
its entry lacks a field keeps all its sessions, with a warning. Each removed session is printed.

**Test.** `tests/system/operations/test_members_missing_field.py`, and `test_member_mishaps.py`.

**Cost.** None measured.

**Broken by the first attempt.** A model testing the fixes found that any missing field was blamed for any lost session,
which froze members whose entries had always lacked one. Now the field must be that address's own, or a list whose
absence is new (`test_members_gap_freezes_member.py`).

**Broken by the second attempt:** `gaps.json` held only how many lists an entry lacked, so a usual gap hid a new one of another
kind. It now holds their keys. A model trying to break the fix found it; `test_members_usual_gap_hides_a_new_one.py`.

**Broken by the third attempt:** a usual gap that closed in the very run in which another of its kind opened still hid it. A connection without `vlan_list` has no
IP address to know it by, so a gap is now recorded with its position, such as `vlan_list in 2 of 3`. The position alone would freeze a member that gives up a port, since its spare
port then moves up. So positions count only while the number of connections stays the same. Records without positions are matched by their keys, as before.
A member that really moves to its spare port looks the same as this fault, and keeps its old session, with the warning.
