# TCP's back-off, and sessions that fell to short cuts

## The problem

Two failures, each seen on running daemons and repeated by `tests/system/test_short_cuts.py`.

- **With `TCP_RTO_MAX_MS` at 1 s,** a cut of 2.5 s ended a session whose hold time was 90 s. A receiver that is short of memory drops bytes in flight
  and closes its window. In that state Linux gives up after a silence of twice the cap, whatever `TCP_USER_TIMEOUT` says
  (`tcp_rtx_probe0_timed_out`). It also gives up after 15 unanswered window probes.
- **Without it,** TCP resends about 3.2 and 6.4 s after a loss. The last keepalive may be 3 s older, so a cut of 4 to 5 s can make a silence of 9.4 s.
  That is so for every neighbor of another make too, whatever our own kernel.

## The first: options

None but the chosen one was built.

| option | why not |
| --- | --- |
| drop the cap | every link would return late, and the second failure would come on all kernels |
| a cap of half the hold time | 4.5 s is hardly a cap |
| lift it whenever the window has shrunk | the sender then backs off while it is being answered, and resends long after the window reopens. A starved reader excuses only a second |
| raise it in the link judge's looks | the main thread may be seconds late, and does not look while BFD is heard |
| **the keepalive thread sets it to the length of the silence** | chosen. It stays 1 s while answers come, and Linux's deadline stays a second or more ahead |

It costs a wake-up a second, and one `getsockopt` for each socket that has been written to since it was last empty. A daemon that is paused as a whole cannot do it.

## The second: options

| option | why not |
| --- | --- |
| a keepalive each second, always | it does nothing for the neighbor's keepalives, and fails by arithmetic from a round trip of 40 ms |
| shorten the timer through `TCP_USER_TIMEOUT` | the same value aborts the connection, so being a second late would end any session |
| wait longer only once BFD is back | most other makes run no BFD |
| **wait up to 3 s more if our own TCP saw a cut, unless it sees that it is still cut** | chosen. A paused or hung neighbor gets nothing more, and 2 s of promise 2's five remain |

Sessions reset, of 24 side by side, by one cut of 4 to 5 s at a random phase, with the default hold time. The old kernel is a seccomp filter on Linux 7.3, with BBR.

| neighbor | our kernel | before | after |
| --- | --- | --- | --- |
| BIRD 2.0.12 | new | 8 | 0 |
| BIRD 2.0.12 | old | 17 | **9**, all by BIRD's hold timer |
| Kestrel, with or without BFD | both old | 0 | 0 |

Between Kestrels only a cut just before a keepalive did harm, and the random phases missed it. The test aims for that moment, and failed before.
What remains is our own late resending on an old kernel, which no safe socket option hastens.

That figure fits a hold timer with jitter, between 75 and 100% of the hold time. By arithmetic, the try that ends such a cut comes about 7.6 s after the last keepalive that arrived, and 38% of such timers have run out by then.
