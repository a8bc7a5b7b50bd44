# `plan` foresaw changes that the reload did not make

**Found by.** A model reading the code. Another then reproduced it on a real daemon. The third case came from a model testing the tools.

**How it showed.** For an unchanged file, `plan` said that a quarantined neighbor's routes would be accepted, and that a customer in the first step of a drain would lose its routes. With ADD-PATH it counted another path of the same neighbor as a move to another neighbor.

**Cause.** The forecast built its import profiles without those two states, decided without the rule that lets a drained route linger, and compared the slots of paths.

**Fix.** Its profiles take both states from the running ones. A lingering route stays if the reload touches none of the prefix's offers. Moves compare neighbors.

**Test.** `tests/system/operations/test_tools_overlook_a_state.py` and `tests/system/add_path/test_plan_moves_to_the_same_neighbor.py`.

**Cost.** None. If the reload does change the import rules of a neighbor that offers such a prefix, the plan counts the move that the drain is about to make.
