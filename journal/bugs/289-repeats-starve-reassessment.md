# Repeated routes stretched the judging of a table past 60 s

**Found by:** a model testing the daemon under stress.

**How it showed:** With 36 full tables, a route that a new RPKI record made invalid stayed for 77 s while two more peers kept repeating their routes. Without them it took 0.5 s.

**Cause:** `Rib::reassess_slice` did 4,096 rows a turn, however long input made the turns.

**Fix:** Its slices grow with input and lag, as the others do.

**Test:** `tests/system/stress/test_repeats_starve_reassessment.py`.

**Cost:** Under heavy input, such a slice is up to 16 times as long.
