# An upgrade ends sessions if the new program takes a hold time to start (open)

**Found by:** the history check `small/upgrades`, under the sanitizers at a load of 130 on 32 cores. It has a hold time of 3 s.

**How it showed:** Two routers sent nothing from their exec until they had rolled back, 2.4 and 4.2 s later. Six healthy sessions ended.

**Cause:** No thread outlives an exec, so this is the gap of [669](669-slow-start-ends-bfd.md), for KEEPALIVEs. Three other times were added to that gap:
the time since the last KEEPALIVE, up to a second before the new program's first, and a second exec if the new program was past its deadline and went back at once.

**Fix of those three:** Every session is sent a KEEPALIVE, or the rest of its unsent output, at the freeze, just before the exec, and as a program starts. One that is past its deadline does so before it goes back.
So each exec has a whole hold time. With a hold time of 3 s, 1 s could be too long before, and that was shared between two execs.

**Cost:** Up to three more KEEPALIVEs for each session and upgrade, closer together than the second of RFC 4271 §4.4. Their time was not measured.
A neighbor takes a program that hangs at its start for alive until a hold time after the exec.

**Still open:** One exec that takes longer than the hold time. Only a second process can send then, and the attempt of 669 shows why we keep none.
A program that crashes or runs out of time later sends nothing more before it goes back, since its other thread may be in the middle of a write. Its last KEEPALIVE is then up to a second old.

**Tests:** Both of `test_keepalives_around_an_exec.py` failed without the fix. `test_slow_start_outlasts_the_hold_time.py` forces what is open, and is marked. The history check is unchanged.
