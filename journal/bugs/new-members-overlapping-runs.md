# Two runs of `kestrel-members` wrote one folder

**Found by.** A lead from reading the code.

**How it showed.** A second run went ahead beside a slow first, which then replaced the newer `members.toml`. Both used the same
names for drafts.

**Cause.** There was no lock. Files were synced, but not their folders.

**Fix.** The folder is locked, and the second run exits 1. Folders are synced after each replacement; no power cut was tried.

**Test.** `tests/system/operations/test_members_overlapping_runs.py`.

**Cost.** One more `fsync` for each file.
