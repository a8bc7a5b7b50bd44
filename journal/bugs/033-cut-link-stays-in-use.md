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

## Behind a closed window, within 3 s

Unanswered window probes and 2.5 s of silence only began the judge's own wait, which doubles behind a queue, and which looked once a second. But no probe of the judge can pass a closed window, so that wait added no evidence.
The judge now looks five times a second while a window is closed and BFD is not heard, and takes TCP's failed probes as the verdict. A neighbor whose BFD has slowed for lack of processor time still gets the old wait.

The cut is noticed after 1.9 to 2.3 s in 20 runs, where it took 4.9 s. `test_a_cut_behind_a_closed_window_is_noticed_as_soon_as_any` has lost its mark.

**Why a threshold.** No invariant would do. A cut beyond our own link gives no signal, and a closed window lets no byte of ours ask for one. Unanswered window probes are the only evidence, and no number of them tells a cut from a run of losses for certain.
Two is the least that forgives a single loss. The five looks a second decide nothing, and are needed since Linux reports no event for a failed probe.

**Cost.** Two probes that are lost in a row make the link of a neighbor suspect, if it neither reads nor sends and has no working BFD. It took three or four before. This was not measured on a lossy link.
