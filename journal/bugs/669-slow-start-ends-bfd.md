# An upgrade ends the sessions that BFD guards, if the new program is slow to start

**Found by:** a run of 355 upgrades under load, of which one ended two sessions.

**Cause:** No BFD packet leaves between the exec and the new program's start. [The record of upgrades](../upgrade.md#what-was-hard) has three fixes that shortened or excused that gap, with their numbers.
We could not prove which cause that run had. The one that remains is a start of over 3 s, which is all the time that we ask of the neighbor.

**Still open.** Asking for longer makes the neighbor notice a cut in that moment later by as much (see [662](662-bfd-is-late-after-an-upgrade.md)).

**Attempt.** In [this patch](../experiments/sending-bfd-during-the-exec.patch), a forked copy sends our packets until the next program ends it, and no extra time is asked for.
The marked tests of this bug and of 662 both passed, in one run each. It was not kept, for these reasons:

- A program that does not know of the copy never ends it. After a step back to 0b9a948f it was still the daemon's child a second later, and it would send for 30 s beside the daemon.
- A program that hangs at its start looks healthy. The neighbor had noticed nothing after 8 s, where it now gives up after 3 s.
- The fork copies the table's page tables while BFD is silent, which was not measured.

**Test:** `tests/system/restarts/test_bfd_across_a_slow_start.py`. The marked test holds the new program for 4.5 s. The other forces two upgrades into the order that once lost a session.
