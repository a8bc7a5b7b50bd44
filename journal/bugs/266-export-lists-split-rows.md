# Export filters split rows outside the memory guard (open)

**Found by.** A model trying to break the fixes of bugs 280 and 287.

**How it shows.** 30 peers give the same 896,000 prefixes, and eight customers each have an export list of a scattered third of them. As they connect, the daemon grows from 82 MiB until
it dies at its limit of 192 MiB. Lists in runs cost nothing.

**Cause.** Output splits rows to record who holds what, and each new row copies a cell for every source. Only the installer's splits are charged to anyone.

**Fix.** None has been tried. The growth would have to be charged to the recipient.

**Test.** `tests/system/stress/test_export_lists_split_rows.py` is expected to fail.
