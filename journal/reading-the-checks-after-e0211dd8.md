# A reading of the checks' changes after e0211dd8

A model that wrote none of these changes read them, up to and including 4de2a3df. It built and ran nothing, so the verdicts rest on reading, and the edits below are untried.
No existing campaign's seeds or size changed. The limits, timings and workloads that did change are all named below.

## Looser

| commit | change | what it would miss | the edit that makes it as strict |
| --- | --- | --- | --- |
| 10ec87d1 | The lab accepts an `unreachable` route, or none, for an own prefix inside a customer's route | A return of [1002](bugs/1002-part-of-a-customers-prefix-is-discarded.md). The probes cannot tell, since the prefix is a local address. The system tests still would | In `check_kernel`, delete the `continue`, and add `is_in_a_customers_route` to `is_left_out`. In that function, return false below /8, or /16 in IPv6, and not only at /0. The lab would then wrongly fail older daemons, and such a prefix with NO_ADVERTISE at a member's other routers |
| 690d661c | The lab's test of default routes has one that crosses the whole mesh only in IPv4 | A customer's `::/0` that goes astray in a mesh | None, since the lab feeds only IPv4 routes. `test_leaks.py` still tries `::/0` at one router |
| 1062351b | The collector's benchmark went, with its test. The new `transit` case also drops and returns a provider, but has 4,000 prefixes for 20,000 | A fault that needs the larger table, or the loss of every provider | Add `transit --feeds 3 --clients 70 --prefixes 20000 --steps drop return` to `test_large_benchmark.py`. No step drops every provider |
| 93d1ad58 | After a fault on a delayed link, the lab excuses a suspicion for 3 s and three round trips. Three old tests get 3.3 or 4.2 s in place of 3 s | A false suspicion in that time | None. TCP's acknowledgements are now delayed too, so a true suspicion can come that late |
| abc48ee2 | The two files of tests beside version 0.3.1 went with the MED rule for it. CI ran only one of them | Nothing that is still promised | None. The changelog gives the upgrade step |
| 0ddb51e9 | ThreadSanitizer's stage has 6 cores, so a daemon starts five writer threads in place of seven | A race that needs more threads | Give `threads` 8 cores, and `system-sanitized` 18 |
| 0ddb51e9 | `.PHONY` takes its names from `PARTS`, so `make test PARTS=misspelled` runs nothing and passes | A stage whose part is renamed. Today's names are all right | Name the seven parts in `ALL_PARTS`, and use that for `.PHONY` and as the default of `PARTS` |

The four edits were then made as written, for 10ec87d1, 1062351b and both rows of 0ddb51e9. Two tests changed after this reading, and only in their setup: the example files are checked on a host that has their interfaces, and the colleagues in `test_own_routes_make_no_loops.py` say that they are Kestrels.

## As strict or stricter

| change | verdict |
| --- | --- |
| The monitor's clause on flapping (9f395900) | As strict. `must_be_cut` is again that of e0211dd8, word for word. Only stories check the new rule for multi-homed customers |
| The oracle sends an own default route only to customers, and expects none in the kernel (5cc653fe) | As strict. Tables are still compared exactly. The test's origin now has two providers, a peer and two customers, so a leak to either kind would show. The oracle would wrongly fail a member that both originates and learns a default route |
| The simulator and the history check read ASK_ROUTE, ANSWER_ROUTE and LOSS | Stricter. Each record needs its feature in both OPENs, and the simulator holds the new questions to the old deadlines |
| The lab counts a packet that was overtaken as delivered | As strict. A lost packet still makes a gap |
| Marks are removed for bugs 220, 642, 884 and 926 | Stricter. Those of 642 and 884 wait for conditions in place of sleeping, and BIRD still has 15 s. New marks are only on new tests |
| The tests of backups' preferences, of `ours` and of a faulty ROA expect the new rules | As strict. Their values are still exact, and a file with only faulty ROAs must still be refused |
| Scripted iBGP neighbors say that they are Kestrels or get `ours`, and a leaking customer calls its provider a sibling | As strict. Only the setup changed |
| The test of the prefix index draws one more number | As strict. Its assertions are the same, on other random cases |

## New cases that ask less

e0211dd8 could run none of these.

- On a link where BFD rests, the monitor allows 3.4 s for a cut. It accepts a cut of a broken link while BFD is heard, without checking that a LOSS came.
- While any link is lossy, the lab checks no kernel, sends no probe and enforces no deadline of convergence. It accepts any lawful path for the prefixes that cross the link, and any reset on it.
- With impaired links it sends 20,000 probes at most, in place of 200,000. It does not read a BIRD's kernel table.

## The new CI

It selects every test that the old one ran. The parts `core`, `history` and `lab` divide CTest's tests among them, and `system`, `heavy`, `alone` and `large` divide pytest's.
The last three have no sanitized stage, but the sanitized run always skipped them. Lint, the tests of threads and the fuzzers' 10 s are the same.

A failed stage cannot go unnoticed. Each reports its outcome, the script waits for all, and any failure sets its exit status. If a stage's own shell is killed, the script hangs and does not pass.

Most tests have less of the machine, which makes their deadlines harder and a failure by chance likelier. A heavy test has one core in place of three, and the system tests run four to a core in place of two.
Those marked `alone` have four cores, beside compilers. Each campaign of the history check keeps two cores, and the test of 1,000 daemons keeps 32.

## A second reading

The first whole run of CI, on 3c5d456b, failed two stories and the history check's campaign with kernel tables. The simulator's model and the history check still had the rules from before [1002](bugs/1002-part-of-a-customers-prefix-is-discarded.md) and 1003, and nobody had run them with those fixes.
Both were taught the manual's rules, and the records that had failed then passed unchanged. Another model read those changes, the lab's stricter kernel check and the two changed setups.

It found each as strict, with no limit, timing or seed changed: the history check still demands exactly one answer for each prefix. No planted bug covers its new branch.
Before any campaign combines `--reflectors` with `--fib`, that branch must also compare the next hops of the two routes.
