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

That left out a probe, a call that follows one, and a call that follows half a message, since no KEEPALIVE fits on both sides of those. It was thought that such a call
could not be cancelled, because nothing tells whether it has already looked its descriptor up.

## The second fix

A call can be cancelled through its memory. Linux copies the bytes while it holds the socket's lock. So each thread now sends from a mapping of its own, and the keepalive
thread takes that away with `mprotect`. It then asks the socket how much it has taken, and that figure is final. The call fails with `EFAULT` or is cut short, and the
routing thread goes on from there. This covers every call, and replaces both the first fix and the guess at whether a call was over.

| option | why not |
| --- | --- |
| send only whole messages that are sure to fit, and leave probes to the keepalive thread | it takes a system call before each write, and the message after a probe still does not begin at a boundary |
| have the keepalive thread make the awkward calls | the routing thread would give up its turn for each probe, on the very hosts where turns are scarce |
| rewrite the call's bytes or its `iovec` in place | the kernel may be reading them just then |
| copy only the awkward calls | it keeps two mechanisms for one job |

None of those four was built.

**Test:** The same file stops the thread at a keepalive, a table, the rest of a message, a probe, and the message after a probe. The last three failed before.

**Cost:** One copy. On loopback, a call of 100 bytes took 4,500 ns and its copy 33 ns; for 60,000 bytes they took 6,200 and 690 ns. That is 12 microseconds for each megabyte.
Each thread that writes keeps up to 64 KiB.

**What remains:** A thread that loses the processor inside the kernel, while it holds the socket's lock, lets no other send.
