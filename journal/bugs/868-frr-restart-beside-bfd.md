# With BFD, a quick restart of FRR's bgpd lost its routes (a race is open)

**Found by:** a model testing the connectors.

**How it showed:** bgpd returns after about 1 s, and ends the new session with Cease 6/10. We withdraw its routes, although BFD never failed. That was usual with `bfd = true`. With default BFD, it showed in 2 runs of 20 on a busy machine.

**Cause:** By its source, FRR makes its BFD session anew as BGP comes up, and ends BGP if the old one was up. While we helped its restart, our BFD answered at once, so BGP got no head start.
The C bit is no help. We send it clear, and FRR looks at it only with `check-control-plane-failure`, while it is the helper.

**Fix:** While we help, a BFD session that is up goes on, to tell if the neighbor dies. A new one gives BGP the same head start as at any other time.
With that alone, `bfd = true` failed in 1 run of 20, of five restarts each, on crowded cores. BFD had come up in the moment between our Established and FRR's new BFD session.
That is probably the default's failure too. So after a restart, BFD is now begun by the same path as for a first session, which takes 50 ms. Both cases then passed 20 runs of 20.

**Cost:** BFD comes up 50 ms later after a neighbor's graceful restart. If the neighbor's BFD is back but its BGP is not, a second death within 4 s goes unnoticed by BFD. Nothing was measured.

**Still open:** An FRR that takes longer than those 50 ms to make its new session. No packet tells us that it is about to.

**Tests:** `AWatchedSessionGoesOnButItsSuccessorWaitsForBgp`. `tests/system/restarts/test_frr_restart_beside_bfd_loses_routes.py` failed without the fix, and stays marked for the race.
