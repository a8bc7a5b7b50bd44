# An ADD-PATH client got one path if two exits had the same link-local address

**Found by.** A model testing the core.

**How it showed.** A reflector had two providers, each fe80::2 on its own link. Its client got only the best path, although the manual promises two.

**Cause.** `add_other_exits()` skips one exit's route by way of a second reflector, and knew an exit by its next hop's address alone.

**Fix.** An address that is not routable names an exit only together with its neighbor.

**Test.** `tests/system/add_path/test_link_local_exits_count_as_one.py`. The trigger fails without the fix.

**Cost.** Two sessions with one link-local router count as two exits. No time was measured.
