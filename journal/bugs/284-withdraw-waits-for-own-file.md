# `withdraw` and a lease's end waited for a large `originate_file`

**Found by:** a model testing the daemon under stress.

**How it showed:** While a reload replaced 900,000 own prefixes beside ten busy providers, an unrelated live route stayed advertised for 30 s after its withdrawal.

**Cause:** `Originator` followed live routes only between walks of the list, and a walk made 4,096 changes a turn, however long turns were.

**Fix:** Live routes are followed in every slice. A withdrawal waits only if the coming list has that prefix, so passing from one to the other still withdraws nothing. The walk's slices grow with input and lag. The case takes 0.2 s.

**Tests:** `tests/system/stress/test_withdraw_waits_for_own_file.py`, and the unit tests `OriginatorWithALongList`.

**Cost:** During a walk, a live withdrawal searches each group of the coming list.
