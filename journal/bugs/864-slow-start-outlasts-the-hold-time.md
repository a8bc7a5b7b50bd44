# An upgrade ends sessions if the new program takes a hold time to start (open)

**Found by:** the history check `small/upgrades`, under the sanitizers at a load of 130 on 32 cores. It has a hold time of 3 s.

**How it showed:** Two routers sent nothing from their exec until they had rolled back, 2.4 and 4.2 s later. Six healthy sessions ended.

**Cause:** No thread outlives an exec, so this is the gap of [669](669-slow-start-ends-bfd.md), for KEEPALIVEs. The silence also includes the time since the last KEEPALIVE, and a second start if the program rolls back at once.

**Still open.** No fix was built for this entry. It needs a second process that sends during the exec. With the default hold time, starting would have to take about 6 s.

**Test:** `tests/system/restarts/test_slow_start_outlasts_the_hold_time.py` forces it, and is marked. The history check is unchanged.
