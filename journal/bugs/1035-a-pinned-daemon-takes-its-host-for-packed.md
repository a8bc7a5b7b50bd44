# A daemon on one core took its host for packed (1035)

**Found by:** `test_default_bfd_slows_while_the_routing_is_starved`, run beside other tests. Its daemon logged that the host was packed, and its BFD never sped up again.

**Cause:** The count took every Kestrel that may run on one of our cores as running only there. So a daemon that is bound to one core of 32 took 86 unbound ones for a full core.

**Fix:** Each counts by the share of its cores that are ours.

**Test:** `Packing.CountsOnlyOurCoresShareOfADaemonThatMayRunOnOthers` failed before.
