# `kestrel-lab run --bird` gives no verdict if churn reloads a BIRD that it is reading

**Found by:** a model checking a record against the promises. e131e18 was not tried.

**How it showed:** After a partition the lab said `BIRD answered "8004 Stopped due to reconfiguration"` and exited 2, which is meant for a bad scenario or a dead daemon.
It did so in three runs on a busy machine, with 100,000 to 500,000 prefixes. One smaller run passed, and so does the same mesh without churn.

```sh
kestrel-lab generate mesh --seed 44129 --routers 8 --members 4 --prefixes 200000 --set-size 6.5 \
    --cut partition --churn 10 --churn-seconds 20
kestrel-lab run mesh --bird 0.5
```

**Cause,** by reading: the lab lists a BIRD's table while its own churn reconfigures that BIRD. `AnswerReader` in `src/lab/routers/bird.cpp` takes every code from 8000 up as fatal.

**Still open.** No fix was tried. The lab should list the table again.

**Test:** None. The commands above take about a minute.
