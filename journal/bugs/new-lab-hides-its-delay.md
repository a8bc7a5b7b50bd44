# The lab's delay was hidden from TCP and BFD

**Found by.** A model that compared the lab with a rig of delayed Ethernet links.

**How it showed.** With `--link-delay 20`, a carrier's cut took 0.40 s. On links that really have that delay, it takes 0.98 s.

**Cause.** The delay was in a relay that ended TCP. The daemons measured a round trip under 1 ms, and so used the short wait that is meant for a neighbor next door.

**Fix.** [The lab delays packets](../delayed-links.md), and the relay only limits rates.

**Test.** `test_tcp_sees_a_links_own_delay` in `tests/lab/test_links.py`.

**Cost.** 7 to 11 µs for each packet of a delayed link, and nothing on other links.
