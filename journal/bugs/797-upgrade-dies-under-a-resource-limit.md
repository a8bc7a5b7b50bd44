# Under a resource limit, an upgrade passed its rehearsal and then killed the daemon

**Found by.** A model testing the operator's tools.

**How it showed.** Both programs aborted for lack of memory. One daemon had 1,100,000 ROAs under `RLIMIT_DATA`. Another had routes with 150 communities under `RLIMIT_AS`, whose state is many times its table.

**Cause.** The rehearsal needed less memory than the takeover, and a resource limit gives each process all of itself. The rehearsal has no threads, buffers or kernel table, and it built the ROAs' table in a cheaper way.
The old program's last resort runs the same code as the takeover, so it failed too.

**Fix.** The rehearsal's limits are lowered by what the running daemon has, and by the margin. A control group already counts both processes together. The rehearsal also loads RPKI records with the takeover's own code.
An upgrade reads the limits first, since an idle daemon's margin was still that of the whole machine, and left the rehearsal nothing.

**Test.** `test_upgrade_dies_of_its_rpki_records.py` and `test_upgrade_dies_under_an_address_space_limit.py` in `tests/system/restarts`. Both failed before.

**Cost.** Under a resource limit an upgrade needs more room. The daemon with the ROAs uses 80 MiB, died at limits of up to 214 MiB, and is now upgraded from between 344 and 360 MiB on.
The other died at 220 MiB, and is now upgraded from 304 MiB on. Some upgrades in between worked before.
