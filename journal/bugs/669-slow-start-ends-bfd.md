# An upgrade ends the sessions that BFD guards, if the new program is slow to start

**Found by:** a run of 355 upgrades under load, of which one ended two sessions.

**Cause:** No BFD packet leaves between the exec and the new program's start. [The record of upgrades](../upgrade.md#what-was-hard) has three fixes that shortened or excused that gap, with their numbers.
We could not prove which cause that run had. The one that remains is a start of over 3 s, which is all the time that we ask of the neighbor.

**Still open.** Asking for longer makes the neighbor notice a cut in that moment later by as much (see [662](662-bfd-is-late-after-an-upgrade.md)).
A second process that sends for us during the exec would avoid both. It was not built, and it would have to stop as soon as the daemon died.

**Test:** `tests/system/restarts/test_bfd_across_a_slow_start.py`. The marked test holds the new program for 4.5 s. The other forces two upgrades into the order that once lost a session.
