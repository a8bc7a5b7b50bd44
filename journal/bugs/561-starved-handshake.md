# A starved router's sessions were reset as they opened

**Found by:** the lab, in [a dense cold start of 1,000 daemons](../which-core.md#the-four-resets).

**How it showed:** A router got no processor time for 10 s after it had sent its OPENs. Four of its sessions then came up and ended at once.

**Cause:** Its neighbors were in OpenConfirm, where the hold time of 9 s already counts. The thread that sends late keepalives must not speak before the
neighbor's OPEN has been read, since that first KEEPALIVE accepts the OPEN and settles a collision. When the router ran again, it read each OPEN and KEEPALIVE,
began a session, and then read the NOTIFICATION behind them.

**Fix:** A Kestrel gets 45 s for its first KEEPALIVE, which was already the limit for long hold times. No route depends on that wait.
Other neighbors keep the time that RFC 4271 gives them, and so does a Kestrel that offers no catalogs. If such a neighbor has given up, the starved
router sees the NOTIFICATION behind the handshake and begins no session. It calls again, without having sent a table or reported a flap.

**Test:** `AHandshake.OutwaitsAKestrelThatIsStarvedAfterItsOpen` and `AHandshake.BeginsNoSessionIfTheNeighborHasGivenUpOnIt`.

**Cost:** A Kestrel that hangs in the middle of a handshake is called again only after 45 s.
