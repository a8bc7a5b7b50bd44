# A large range of route-server clients stalled the daemon

**Found by:** a model testing sessions and limits. The fix of 167 caused it.

**How it showed:** 2,400 callers in one AS cost 50 s of processor time to admit, and 15 s in one turn to forget, which ended
another session.

**Cause:** For each caller that came or went, every client of its AS took a copy of all the addresses.

**Fix:** An AS gathers its changes, for a millisecond for each client that it has. The same run now takes 0.7 and 0.3 s.

**Test:** `tests/system/connectors/test_range_of_clients_stalls.py`, with `--full-size`.

**Cost:** In such an AS, a new caller's address may become a valid next hop 2.4 s late. Each client still keeps its own copy.
