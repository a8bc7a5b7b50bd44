# Catalogs wear under churn

**It breaks no promise in the one run below.** The wear itself remains.

**Found by:** the benchmark `lasting`. [The journal](../catalogs-lasting.md) has the causes, and the attempt to cut catalogs again, which cost more than it saved.

**The check:** An hour's 36,000 changes in about four minutes, with the fix of bug 45, on two cores of a busy machine:

```sh
PYTHONPATH=tests/system:bench python3 -m lasting build/bin --routers 45 --minutes 2 --repeats 1
```

| processor seconds of 45 daemons | carrier | 10% member | partition | heal | MiB a daemon |
| --- | --- | --- | --- | --- | --- |
| fresh | 0.65 | 0.25 | 1.2 | 0.85 | 20 |
| after churn | 1.4 | 0.58 | 2.3 | 3.1 | 30 |
| the same, scaled to the 125 daemons of a core | 4.0 | 1.6 | 6.3 | 8.6 | |

So promise 3, which allows 60, holds with room to spare. No route was lost.

**Not shown:** The benchmark has no hold timers, so it does not check promise 2. A partition costs twice as much as when fresh, and a fresh one of 1,000 daemons has little slack
if a tenth of the prefixes have two origins. No worn mesh of that size was run, nor one with more than an hour's churn.

**A failed attempt by an invariant:** Our catalogs depend on the present list alone, so [each reload cuts them all again](../experiments/cutting-at-each-reload.patch).
The test's new session then took 13,225 bytes, where the worn table takes about 5,000 and the target is 1,000. Why was not traced.
With `--routers 15 --prefixes 200000 --changes 1800 --minutes 0.3 --repeats 1`, the churn took 117 processor seconds in place of 7, and a daemon had 69 MiB in place of 12. Every edit makes new catalogs, whose prefixes are twins of the old.

**Test:** `test_worn_catalogs.py` shows the wear, and is expected to fail.
