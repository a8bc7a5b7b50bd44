# A test's cable was used before Linux had noticed its carrier (403)

**Found by:** CI, in `test_a_dead_end_between_two_paths_follows_a_dead_first_one`.

**How it showed:** The test's own `ip route` failed with "No route to host". The daemon was not involved.

**Cause:** Linux notices a new carrier in a worker thread, which can be late on a busy host.

**Fix:** `Cable` waits until both ends have their carrier. [The record of intermittent failures](../intermittent-failures.md) has the measurements.

**Test:** None forces the race, since a test cannot hold that thread back. We tried a veth pair whose ends have the same index, for which Linux may put a change off for a second.
With the harness's wait taken out, that test still passed 20 runs of 20, in both of two forms. It could not fail, so it was not kept.

**Cost:** Up to 0.11 s for a cable.
