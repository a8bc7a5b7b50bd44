# With `send_backup`, packets loop while one session of a full mesh is down (mended in part)

**Found by.** A model testing the core.

**How it shows.** Three borders stand in a line, and the right one has the best exit. The operator disables or drains the session between the middle and the right border. The middle border takes the left one's backup, and the left one sends those packets to the right border, by way of the middle one. Without `send_backup` the middle border takes its own provider.

**Cause.** A backup looks like any other route. It is safe only at a router that also hears of the route that beats it, and the sender cannot see the sessions between other routers.

**The attempt.** [A patch](../experiments/backups-with-preference-zero.patch) sends every backup with LOCAL_PREF 0, so that it loses to the receiver's own exit. It was built and run, and ends the loop in the test, with the session disabled. But both cases of `test_a_customers_backup_stays_ahead_of_a_peers_route` then fail: the backup has 0 in place of 299 or 399, below a peer's route at 200 or 300. In each failover of a customer, the providers would get a withdrawal. That is an ordinary event, so the patch was not kept.

**Only thought about.** The receiver could refuse marked backups while one of its iBGP sessions is down. But a session is also down when the main border has died, which is when the backup is needed.

**Fix.** Only a neighbor that offers no route that beats the backup gets it with LOCAL_PREF 0, so the main border still has it ahead of peers' routes. [The decision](../backups.md) has the other attempts.

**Still open.** A middle router that has no other route to the prefix takes the backup.

**Test.** `tests/system/add_path/test_backup_loops_beside_a_lost_session.py` has lost its mark.
