# With BFD, a quick restart of FRR's bgpd loses its routes (open)

**Found by:** a model testing the connectors.

**How it shows:** bgpd returns after about 1 s, and ends the new session with Cease 6/10. We withdraw its routes, although BFD never failed. That is usual with `bfd = true`. With default BFD, it showed in 2 runs of 20 on a busy machine.

**Cause:** By reading, FRR makes its BFD session anew as BGP comes up, and ends BGP if the old one was up. While we help its restart, our BFD answers at once, so BGP gets no head start.

**Still open.** No fix was tried.

**Test:** `tests/system/restarts/test_frr_restart_beside_bfd_loses_routes.py`, which is marked.
