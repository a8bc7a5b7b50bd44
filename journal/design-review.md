# A design review after catalogs and asking

The code at 13ffb59 was read for the faults of design that were known at 5153fae, and for new ones.
The reading covered output, the catalogs' import, decision and table, the judging of links and the
latches. It found no wrong route. No change below alters what a daemon sends.

## Output and the table

| finding | outcome |
| --- | --- |
| Six places decided to withdraw | `Outbox::rule_on()` now says whether a neighbor with a stale route gets a withdrawal, gets the replacement out of turn, or waits. A newcomer needs two more: `Outbox::can_send()` for a new route, and `Holds::follow_loss()` for when a hold begins. Left so, since the three run at different times |
| The writer also withdraws, when a filter refuses a route | Left: only encoding can tell, and `may_refuse()` says when to try |
| `outbox.cpp` held the rule and the worklists, in 516 lines | Not done yet: the worklists should get a file of their own |
| A route server's ranking was written three times | Fixed: `Ranking` |
| Narrowing prefixes to one class of a filter was written twice | Not done yet: it is in `UpdateWriter::encode()` and `ClientRoutes::takes()` |
| `why_excluded()` repeats `audience()` | Left. It is asked only about a neighbor that `audience()` has left out, and calls the same helpers, so it can err only in its words. One function for both would make the hot path carry reasons |
| Labels are adopted in two places | Left: a prefix gets one from an UPDATE or from a catalog, and both fit its offers through `Installer::set_label()` |
| Many files know pages of 64 | Left. A test keeps the table's types out of the shell, but the three stages work on masks, which is where their speed comes from |
| Rows hold output's state | Left: copying a row must copy its holds and deadlines, and `copy_output()` is the one place for that |
| `forecast.cpp` wires up the stages again | Left. It calls the stages' own policy and decision, and a second table would double the memory of `plan` |
| `PrefixIndex::pages_in_use()` had no caller | Not done yet: it can go |

## Words

| word | outcome |
| --- | --- |
| *colleague* | An internal neighbor. The tests say so too |
| *standing*: the kernel's state, a route's preference in the lab, and an alarm | The last two are `Preference` and `is_alarm_unanswered_`. The first keeps the word for now, and should become `KernelState` |
| *sharers* | Now the *ECMP set* |
| *suspect*: a link that is avoided, but in `SourceState` one that is cut | Not done yet: that state should be `cut` |
| *blame* and *question*, in asking and in the link's judge | The judge has a `Culprit` and an `AckWait` |
| *twin*, for a catalog's entry and for two kinds of similar offer | Only the first is left |
| *route group* | The key `route_groups`, the field of `show neighbor` and the lab's `--plain` stay, as users have them. The lab's `RouteGroup` is `AlikeRoutes`. The session's field is still named after the key |
| *stand-in*, *reprieve* | The first is now only the keepalive thread, and the second is gone |
| *client* | Left with three meanings, since RFC 4456 and RFC 7947 both use it. `src/core/README.md` says which is the default |
| *excused* | Left. The mechanism has gone from output. The word remains for silence behind our own full buffer, and for faults that a checker allows |

Some comments alluded to a case without stating it. Those of the router, the decision, the table and the kernel now state it. Some in `core/output` still do not.

## The checkers

| was | is |
| --- | --- |
| four BGP codecs | Three. The lab and the router benchmark share `lab/support/bgp.hpp`. The system tests' is in Python. The history check's stays apart, since the shared one reads through the daemon's `Reader` and `Address` |
| seven writers of BIRD's configuration, and by now twelve | The Python ones use `bird_session()`. The lab's and the router benchmark's stay: they are in C++, and write different policies |
| two scenario parsers | Left. The history check's is 50 lines on the standard library, and the lab's parses prefixes with the daemon's code, which the check must not trust |
| two relays | Left. The lab's delays bytes. The history check's frames, records, forges and cuts messages. They have only `accept` and `connect` in common |
| nothing under ThreadSanitizer | `make test-threads` |
| 79 seeds of past failures, drawn by an older campaign | Replaced by 184 more seeds in the regular campaigns. Two faults had no test of their own: a handshake's wait, and a new rule about a route that lost on MED. Each now has one, which fails when its fix is taken out |
| repeated setups in `suspect_client_test.cpp` and `kernel_table_test.cpp` | The first has a fixture. The second has a helper |

The kinds of catalog records are listed both in the daemon and in `tests/catalogs`. That is meant: the tests' reader was written from the manual.

## The product and its package

| finding | outcome |
| --- | --- |
| Nettle, which is under the LGPL, was linked in | Fixed: it is [a shared library](linking.md#nettle). The notices of the libraries that are still compiled in are installed |
| The installed manual had dead links to `src/`, `tests/` and `journal/` | Fixed: `packaging/manual.sh` turns them into file names, and the installation's test follows every link |
| The daily benchmark could not start Debian's BIRD | Fixed |
| Every router has the keepalive thread and `SCHED_BATCH` | Left, and now documented. A real router can be starved too, and a switch would add a mode |
| Code for old programs | None found. `kestrel-lab merge` still reads the records of 0.1.0, which are a stored format |
| A `-Wstringop-overflow` warning was reported in the tests' build | Not found: a whole release build with tests gave no warning |
