# A reflector that ignored its clients' MEDs made a flap and loops

**Found by:** a model testing a630c10f, and the model that had written it. It was never released.

**How it showed:** All three cases need borders that keep their MEDs, and no fault.

- One provider's routes reached two BIRD borders together, and then flapped for ever, at 47 UPDATEs a second with a round trip of 20 ms.
- A router between the reflector and its client, or between two clients, sent packets back for good.
- A border with `send_backup` looped with its reflector.

**Cause:** [An attempt to end bug 156](../meds.md#a-rule-that-was-built-and-undone) let no client's route lose on the MED at a reflector, so the routers no longer ranked routes alike.
The reflector preferred the client's route, while the client preferred the one that the reflector had just sent. If those crossed on the wire, each withdrew for the other, in step.

**Fix:** The rule is undone.

**Test:** `test_crossing_meds_settle.py`, `test_meds_and_routers_on_the_way.py`, `test_two_reflectors_agree_on_meds.py` and `test_borders_backup_makes_no_loop.py`, in `tests/system/routes`.

**Cost:** Bug 156 is open again at borders of other makes.
