# A daemon that announcements had filled refused to withdraw them

**Found by.** A model that read the code for [412](412-files-announced-together.md).

**How it showed.** 320,000 announcements filled a limit of 64 MiB. `withdraw --file` of the same lines was refused for lack of memory.

**Cause.** The daemon held the file's whole text, and a tree of its prefixes, before it changed anything.

**Fix.** A file is read as it arrives, 96 KB at a time. A withdrawal notes one bit for each announced prefix, by its id, so it asks for no memory. A bad line still changes nothing.

**Test.** `tests/system/stress/test_large_withdrawal_is_refused.py`, which failed before.

**Cost.** A prefix that is not announced counts as "already withdrawn" once for each line that names it.

**What remains.** While an earlier `announce --file` is under way, a withdrawal must remember prefixes that are not announced yet, and can be refused if they are many.
At first it remembered all of its prefixes then. `test_while_another_file_is_being_announced` failed until it marked those that are announced.
