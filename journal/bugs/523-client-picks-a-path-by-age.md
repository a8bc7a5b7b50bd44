# An ADD-PATH client picked among its reflector's own exits by age

**Found by:** a model testing ADD-PATH.

**How it showed:** A reflector that is also a border sent two equal eBGP routes, each with itself as next hop. The client installed the older one, and announced an AS path that its packets did not take.

**Cause:** The paths tied in every step at the client. Only the reflector knows which of them it uses.

**Fix:** If a further path with our own next hop could tie with the first, or beat it, it leaves with a LOCAL_PREF one below the first's. That works for clients of any implementation.

**Not chosen:** Sending only one of them. Monitors and clients with import rules want both.

**Test:** `test_client_picks_a_path_by_age.py`, which was marked as failing.

**Cost:** When the first path is lost, the second is sent again with its real preference.

Paths with a LOCAL_PREF of 0 still tied, which is [bug 640](640-paths-tie-at-preference-zero.md).

**A fault that this fix brought:** A model testing it found that a lowered path failed [the test for life](522-add-path-keeps-a-replaced-route.md), and was withdrawn behind a stalled kernel.
Lowering now adds a small number to the digest, so the path is still known. `test_lowered_spare_counts_as_dead.py` failed before.
Sending those paths again also delayed the withdrawals to a slow reader, so they now wait among the new prefixes (`test_lowered_spares_delay_withdrawals`).
