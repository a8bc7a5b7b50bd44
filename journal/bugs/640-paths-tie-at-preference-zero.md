# An ADD-PATH client picked by age among paths of preference 0

**Found by:** a model that fixed [523](523-client-picks-a-path-by-age.md), and left this case.

**How it showed:** A reflector had two providers that both sent GRACEFUL_SHUTDOWN. Its client installed the path that came first, and so had an AS path that its packets did not take.

**Cause:** A further path with our own next hop is ranked behind the first by a lower LOCAL_PREF, and none is lower than 0.

**Fix:** Such a path is not sent, as with a backup in [587](587-one-rule-makes-backups-loop.md). It leads to the same router as the first, so the client loses no way out.

**Test:** `test_with_a_preference_of_zero` in `tests/system/add_path/test_client_picks_a_path_by_age.py`.

**Cost:** A monitor does not see that path while the first has preference 0. Nothing was measured.
