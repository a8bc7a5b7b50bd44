# Healthy sessions ended under overload

**Found by:** the lab, on small machines; and a reading of the keepalive thread.

**How it showed:** A few resets among thousands of sessions, most of them not traced. One gap was known: the keepalive thread sent
nothing while the routing thread was held up in a send call that had taken no byte. Stopping that thread at the call's entry
repeats it on a running daemon.

**Cause:** The call might go on at any moment, and take only a part of a message. A KEEPALIVE after that would spoil the stream.

**Fix:** If the call has only whole messages and the socket is empty, the keepalive thread first gives the socket room for them
all. Its KEEPALIVE is then harmless on either side of the call.

A second gap came from reading bug 29: a starved reader whose kernel had dropped bytes excused only 1 s for their resending. It
now excuses 3 s.

**Test:** `tests/system/sessions/test_stalled_before_a_send.py`.

**Cost:** A socket whose send buffer was too small for such a call keeps a fixed one afterwards, 64 KiB larger than the call.

**What remains:** A thread that loses the processor inside the call holds the socket's lock, so no other can send. A call that
follows a probe, or half a message, is not covered either, as no KEEPALIVE fits on both of its sides. The lab's runs with thousands
of daemons were not repeated for this fix.

`test_stalled_before_the_rest_of_a_message` stops the thread at such a call, and is expected to fail. No other thread can write there: the call may go on at any moment, and
would then repeat whatever had been sent in its place. Nor can the call be cancelled, since nothing tells whether it has already looked its descriptor up.
