# A cut link stayed in use for over 3 s

**Found by:** the history check (seed 515), and a reading of the manual's exceptions.

| case | outcome |
| --- | --- |
| behind a closed window | 3.2 to 4.0 s on running daemons, now on old kernels too ([117](117-cut-behind-closed-window.md)). No byte can be sent, and Linux answers at most one window probe in 0.5 s, so a verdict takes several of them |
| the neighbor's daemon hung before the cut | its only routes now go too ([187](187-hang-then-cut.md)) |
| only TCP is filtered | cannot be mended. BFD is heard, so packets pass and the routes work. A starved neighbor that holds its socket's lock looks the same, and [suspecting it was tried](../suspect-links.md#what-failed) |
| a TCP proxy, or a dead daemon on a live host | cannot be mended by default. TCP answers, and BFD's silence is also that of a filter or of a pause, whose kernel still forwards. `bfd = true` makes that choice |
| after a slow handshake | the wait takes at most 2 s of TCP's estimate ([313](313-cut-after-a-slow-handshake.md)), and its cause in seed 515 is still unproved |

Promise 2's deadline holds in each case.

**Tests** of these limits: `test_cut_behind_a_window_that_has_just_closed` (4.9 s) and `test_cut_behind_a_proxy.py` (9.4 s, by the hold timer), in
`tests/system/sessions`.
