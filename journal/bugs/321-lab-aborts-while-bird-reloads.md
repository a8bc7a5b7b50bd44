# `kestrel-lab run --bird` gives no verdict if churn reloads a BIRD that it is reading

**Found by:** a model checking a record against the promises. e131e18 was not tried.

**How it showed:** After a partition the lab said `BIRD answered "8004 Stopped due to reconfiguration"` and exited 2, which is meant for a bad scenario or a dead daemon.
It did so in three runs on a busy machine, with 100,000 to 500,000 prefixes. One smaller run passed, and so does the same mesh without churn.

```sh
kestrel-lab generate mesh --seed 44129 --routers 8 --members 4 --prefixes 200000 --set-size 6.5 \
    --cut partition --churn 10 --churn-seconds 20
kestrel-lab run mesh --bird 0.5
```

**Cause:** The lab lists a BIRD's table while its own churn reconfigures that BIRD. `AnswerReader` in `src/lab/routers/bird.cpp` took every code from 8000 up as fatal.

**Fix:** The lab lists the table again, up to ten times.

**Test:** `test_churn_that_reloads_bird_during_a_check` in `tests/system/operations/test_lab_verdicts.py`. It takes a minute, so it runs only with `--full-size`.

**Cost:** The lab holds a BIRD's whole listing while it reads it.
