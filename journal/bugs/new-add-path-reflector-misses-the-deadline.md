# Many ADD-PATH clients miss the deadline

**Found by.** A model testing the real daemon as a user.

**How it showed.** A reflector with 37 ADD-PATH clients and three full tables needs 21 s to rid them of a frozen
border's paths, and a route server with 1,000 such clients is as late.

**Cause.** Each `PathSender` decides, encodes and hashes every row for itself, and has no last resort at the deadline.

**Fix.** While one sender makes its round, the others of its bank that have its profile *ride* with it, page by page. Wherever a rider holds
the same cells and is in the same audiences, it gets a copy of the leader's cells and bytes. Changes are also joined by page before each sender hears of them.

| the loss of one source, on four busy cores | before | after |
| --- | --- | --- |
| 37 clients and three full tables, with 9 s of hold time | 21 s | 9.9 s |
| 1,000 clients and 200,000 prefixes | over 20 s | 2.7 s |

The two changes were not timed apart.

**Not chosen.** A cache of what is due. It would need memory for each row, and every change of a source's state would have to empty it.

**Left.** Sessions with different export rules or different local addresses share nothing, and there is still no last resort for lack of processor time.
With a rule for each client the reflector took 15.0 s, and `test_clients_with_rules_of_their_own` is marked.

**Test.** `test_add_path_reflector_misses_the_deadline.py` and `test_add_path_clients_miss_the_deadline.py`, both with `--full-size`.
