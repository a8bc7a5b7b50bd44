# One member's very long `as_macro` stopped the update of all

**Found by:** a model testing the operator's tools.

**How it showed:** With an `as_macro` of 200 KB, `kestrel-members` said "Argument list too long", and exited 1.

**Cause:** The name went onto bgpq4's command line, and a failure to start bgpq4 counts as no member's fault.

**Fix:** More than 10,000 characters are that member's fault.

**Test:** `test_a_macro_too_long_for_a_command_costs_only_its_member` in `tests/system/test_member_list.py`.

**Cost:** None.
