# Writing out a default reset sessions

**Found by.** A model testing the operator's tools.

**How it showed.** `bfd_port = 3784`, `send_hold_time = 60` and `[route_server]` with only a default each reset a
healthy session.

**Cause.** A written value and a missing one were stored differently, and compared as stored.

**Fix.** The standard BFD port and interval are stored as no setting, unless the port tells apart routers of one
address. The router's own port 3784 keeps multihop BFD. `[route_server]` is checked, but makes no route server without a
client. The default of `send_hold_time` depends on the neighbor, so the session compares the time in effect.

**Test.** `tests/system/operations/test_spelled_out_default_resets.py`, which also writes out the other defaults
together.

**Cost.** `bfd_port = 3784` on a neighbor that is not on the link now means multihop BFD, on 4784.

**Broken by the first attempt.** A model testing the fixes found that BFD never came up between a router on port 3784
and one on 3785: the latter dropped its neighbor's port, and answered to 4784. A router on a port of its own keeps the
written 3784. There, adding or removing that key still restarted BFD. A session that is up now passes from one spelling to the other, and
keeps sending to the port that works until it falls (`test_bfd_standard_port_beside_another.py`).
