# After a pause of 8 s, we dropped a neighbor that had kept sending

**Found by:** a model that looked for the cause of the untraced expiries in `leads.md`. Whether this one struck there is unproved.

**How it showed:** A neighbor sent small UPDATEs while the daemon was paused for 8 s. About 3 s after it resumed, our hold timer
expired, in 13 of 24 runs.

**Cause:** A near neighbor's socket had a fixed `SO_RCVBUF`. Small segments take far more of a buffer than their size, so it
overflowed while the window was still open. The neighbor's TCP then doubled its timer throughout the pause, and tried next at about
13 s. We excused only 3 s.

**Fix:** A silence that follows drops is excused for as long again as we did not read, and one second.

**Why a timer:** Nothing at our socket tells a sender that has backed off from one that has stopped. The excuse ends a hold time after we
read the backlog, which is when RFC 4271 §8.2.2 would end the session anyway.

**Tried and undone:** Dropping `SO_RCVBUF` and keeping `TCP_WINDOW_CLAMP` also took the resets to 0 of 24. But the guess that the clamp would still bound the queue was
wrong. It bounds only what is in flight, and Linux goes on offering a window while the buffer has room. What a near neighbor could then queue for a paused daemon, after 8 MB of input:

| socket | bytes queued |
| --- | --- |
| fixed buffer | at most 0.39 MB, which is its size |
| a clamp that is set again for every 64 KiB read, since `tcp_rcvbuf_grow` overwrites it | 0.7 to 7.1 MB, in 8 runs |

A withdrawal would wait behind all that on [a crowded host](../crowded-hosts.md#receive-buffers), so the buffer stays fixed.

**Cost:** After such a pause, that neighbor's input still stalls until its TCP resends.

**Test:** `tests/system/sessions/test_pause_with_a_full_buffer.py`, and `HoldTimer` in `tests/unit/session`. No session ended in 24 runs.

## The excuse then kept a dead neighbor's routes

A neighbor that flooded and then stopped during the pause kept its routes for 16.1 s after we resumed, against a deadline of 14 s.
Its kernel resent the dropped bytes 6.9 s after we resumed, and they began a new hold time. Before the excuse, the session had ended by then.
Without such a resending the routes went within 9.1 s. That can be 16 s after the neighbor stopped, but the deadline stands still while we are paused.

**Fix:** A wait for dropped bytes is an outage to `LifeWatch`, as a cut is, so one resent burst is no sign of life. No new timer was needed.

**Test:** `test_what_is_resent_after_the_pause_keeps_no_route_past_the_deadline`.
