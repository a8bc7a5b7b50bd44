# A packed host overrode operators' BFD times for good

**Symptom.** On a packed host, BFD sent one packet a second even with `bfd_interval_ms = 50`, or when the neighbor had `bfd = true`. Only the router's own `bfd = true` was spared. A starved daemon does the same, but only while it is starved.

**Fix.** A session rests for the host's sake only while both ends have the usual times. The neighbor's are known from the interval that it asks for, so a neighbor that changes only its multiplier is not recognized.

**Tests.** `ALastingRestSparesOurOperatorsTimes` and `ALastingRestEndsWhenTheNeighborAsksForBfd`.
