# 64 suspended watches locked the operator out

**Found by:** a model testing the limits on clients.

**How it showed:** If routes changed one at a time, no stalled `watch` made way for a new client.

**Cause:** A client counted as stalled only after a short write. But a Unix socket stops being writable at a quarter of its buffer,
so the daemon waited for room without ever making one.

**Fix:** A client counts as stalled from when the daemon begins to wait for room.

**Test:** `tests/system/stress/test_stalled_watches_lock_out.py`.

**Cost:** None.
