# `kestrel-members` mishandled two faults of one member's entry

**Found by.** A model testing the connectors and the operator's tools.

**How it showed.** An item of `vlan_list` that lost its only address lost its session without a warning. An AS number of over 4,300 digits in an `as_macro` ended the whole run.

**Cause.** Only missing lists counted as gaps. Python refuses to convert so long a number, and that error was not caught.

**Fix.** An item without any address is a gap. Python's limit is raised to the length of the longest macro, so the number is refused like any other that is too large.

**Test.** `test_members_one_entry_faults.py`.

**Cost.** A member that gives up both addresses but keeps its active connection keeps its sessions, with a warning, until the operator removes them.
