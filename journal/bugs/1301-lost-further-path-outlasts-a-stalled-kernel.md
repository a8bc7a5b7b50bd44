# A lost further path outlasted its deadline behind a stalled kernel

**Found by:** `tests/history/together` with seed 314318243, while other programs held Linux's routing lock for up to 10 s at a time.

**How it showed:** A reflector's ADD-PATH client held a customer's path and a further one. The customer withdrew its route and announced it again, which then waited for the kernel.
The further path's source had been paused just before, and its hold timer expired after 9 s. That path was withdrawn 20.7 s after the failure, where 14 s are promised.

**Cause:** A dead path stays while it is the neighbor's only one, and gives its row a deadline. That was counted for the row's former best route, whose source was healthy, and so from the detection.

**Fix:** It counts from when the dead path's own source was last heard, and also brings a later deadline of the row forward.

**Test:** `test_a_silent_sources_path_goes_in_time` failed before.
