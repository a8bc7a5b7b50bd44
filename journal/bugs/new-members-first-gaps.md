# A member with a spare port could not move in the first run after an upgrade

**Found by.** A lead from reading the code.

**How it showed.** It kept its old address for good, with a warning.

**Cause.** Without `gaps.json`, the port that had always lacked a `vlan_list` looked like the reason why the address was gone.

**Fix.** In that first run a gap is blamed only if the member has fewer sessions than before. One that gives up a port in that
very run cannot be told from a faulty export, and is still kept, with the warning.

**Test.** `tests/system/operations/test_members_gap_freezes_member.py`.

**Cost.** None measured.
