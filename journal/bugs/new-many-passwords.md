# With 970 passwords the daemon would not start, and callers got no segment size

**Found by:** a model that ran a route server at an exchange's size, and one that read our socket calls against Linux's source.

**Cause:** One listening socket held every key, and the segment size was set only after the handshake.

**Fix:** [A port now has as many sockets as its neighbors need](../listeners.md).

**Test:** `test_passwords.py` and `test_segment_size.py` in `tests/system/sessions`.
