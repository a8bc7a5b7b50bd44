# A rebooting router's stale routes returned with its address

**Found by:** a model, from a report against FRR.

**How it showed:** An iBGP neighbor rebooted, and its loopback left the IGP. When that was back, its stale routes beat a working exit, although its table was empty.

**Cause:** A stale route whose next hop did not resolve was only set aside.

**Fix:** It is removed, whether the next hop or the session went first. A reflector's other stale routes stay.

**Test:** `tests/system/kernel/test_stale_route_outlives_its_next_hop.py`.
