# Endless reports of losses made a stall on a resting link pass for a cut

**Found by:** a model, with a scripted neighbor that kept sending LOSS.

**How it showed:** A single-homed customer's link, on which BFD rested, stalled for 0.5 s. Its provider withdrew its routes, which it never did without the reports. Real losses of the provider's other links had the same effect.

**Cause:** Every related loss shortened the link's wait to 0.33 s, and one may come each second.

**Fix:** Each link limits how often that happens. [The entry on losses](../flooding-losses.md) has the figures.

**Test:** `EndlessLosses` in `tests/sim/stories/losses_test.cpp`.
