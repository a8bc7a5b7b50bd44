# After a crash, a quick graceful restart loses our routes at FRR, and rarely at BIRD (open)

**Found by:** a model testing the connectors.

**How it shows:** BIRD has `bfd graceful` and a detection time of 1.5 s, and we are back after 1 s. It ends the new session, and drops our routes until we send them again. FRR does so too, unless it has `check-control-plane-failure`.

**Cause:** We open BGP while the neighbor's BFD session with the old process is still up, so that session's failure hits the new BGP session.

**First attempt:** Before any BGP, the start sends one AdminDown to each neighbor with `graceful_restart = true`, unless another daemon has the BFD port.
The test failed as before. While its session is up, BIRD 2.0.12 drops a packet with another discriminator ("mismatched remote id").

**Fix for BIRD:** For those neighbors, our discriminator is a hash of Linux's boot id and the neighbor, so the next process knows it.
With that, BIRD lost the routes in 1 of 240 restarts on crowded cores, where both cases of the test had failed before. In that one, our BGP handshake was quicker than BIRD's BFD thread.

**Cost:** Two packets for each such neighbor at a start. The discriminator stays the same until a reboot, where RFC 5880 §6.8.1 recommends a random one. Nothing was measured.

**Still open:** That race, and FRR. While its session is up, FRR 8.4.4 drops a packet that lacks FRR's own discriminator, which a new process can learn only by waiting for FRR's next packet.

**Attempt at both:** In [this patch](../experiments/waiting-for-the-old-bfd-session.patch), the start listens for up to 1 s, answers such a packet with AdminDown, and opens BGP 50 ms after the neighbors say Down.
Both marked cases passed 20 runs of 20 on crowded cores, of three restarts each, and the other 147 tests of graceful restarts that we ran still passed.
It was not kept, since it rests on two guessed times and came too late for an independent test. By reading, it blocks every graceful start for the whole second if one neighbor runs no BFD, and misses a neighbor whose interval is longer.

**Tests:** `test_start_ends_the_old_bfd_session.py` failed without the fix. `test_quick_restart_beside_bfd_loses_routes.py` has what is open, and is marked.
