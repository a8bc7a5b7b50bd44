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

**Test.** `test_add_path_reflector_misses_the_deadline.py` and `test_add_path_clients_miss_the_deadline.py`, both with `--full-size`.

## Clients with rules of their own

Sessions with different export rules or local addresses share nothing, and with a rule for each client the reflector took 15 to 17 s. Three changes remove work:

- A lost path is withdrawn without a look at the export policy, if the recipient holds every route that is left. No other path can then be due.
- The end of a hold made every sender look at the row again, though it had not waited. Only the end of the kernel's refusal needs that.
- A sender whose losses have waited for 1 s withdraws any lost path in that way, if the recipient has another that works. The successor follows with the new routes.

With the first and third alone it took 17.1 s, since a held row was left out of the shortcut and was then looked at twice. With all three it took 10.5 s. Those are single runs on a busy host.

**Why a timer.** Withdrawing first at every loss would send two messages where one replacement does. Only time says that the replacements will be late.

**Cost.** A sender that is behind sends a withdrawal and a new path in place of one replacement. A client that holds only the lost path still needs its replacement worked out by its own rules.

**Test.** `test_clients_with_rules_of_their_own`, which was marked as failing.

**Two faults that the shortcut brought.** A model testing it found both. `test_withdrawal_is_not_all_that_is_owed.py` has its scripts.

- A replacement that had waited for the kernel was woken among the losses, so the shortcut took it for done, and the neighbor kept the old path for good. Whatever is woken as a loss is now also marked for a full look.
- A path that needed no lower LOCAL_PREF behind the lost one could need it behind the next. No iBGP path with our own next hop now counts as final.
