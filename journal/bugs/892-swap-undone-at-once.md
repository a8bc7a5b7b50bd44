# A swap that is undone at once trips a neighbor's limit (partly open)

**Found by:** a model trying variants of the fixes of bugs 869 and 870. At c543695c a provider's session survives, and an iBGP neighbor's does not.

**How it shows:** One reload swaps 200 prefixes for 200 others, and a second undoes that 0.05 to 0.55 s later. The neighbor allows 240, is sent 400, and ends the session.

**Cause:** The second reload makes the new routes stay, while they still wait for room. A stay limited only the eBGP neighbors that already held its route, so nothing kept these back.

**Fix:** During a change of import policy, a stay limits every neighbor that may have its route, as it already did for iBGP. The provider's session then survived all three gaps, and before it survived none.

**Test:** `tests/system/operations/test_swap_undone_at_once_trips_a_limit.py`. Its `provider` case failed before, and its `add-path` and `alternating` cases are marked.

**Cost:** After such a reload, an eBGP neighbor that does not hold the route yet waits for its stay too. That was not measured.

**Still open:**

- With ADD-PATH, the session ended in five cases of six. `SwapGate` waits for no stays of the second reload, on purpose ([bug 854](854-stays-trip-a-limit.md)). No change to the gate was tried.
- Reloads that go on alternating every 0.02 or 0.3 s ended the session twice in 9 s, with any kind of neighbor. At 0.8 s, none ended. By reading, both halves stay installed, and the wait, which must end, lets both out.

**An attempt that failed:** Each change of import policy began the wait anew ([the patch](../experiments/short-walk-restarts-the-wait.patch)). Under reloads that alternate for 9 s, a plain iBGP session then survived.
But 30 unrelated new prefixes did not reach it in the remaining 7 s, so endless reloads would starve it. It did not help ADD-PATH, which has its own gate.
