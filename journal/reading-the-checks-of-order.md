# A reading of the checks that ordered repair changed

A model that wrote none of these changes read them, up to and including 62eb3c8e. That is the second form of [ordered repair](ordered-repair.md). Another such model read [the third form](#the-third-form).

## Looser

| change | verdict |
| --- | --- |
| The monitor lets routes and withdrawals wait while markers show a wave (`end_of_gates`) | It is needed, but wider than the rule. It excuses every prefix and recipient, also lone changes and open stages. It has no limit of 10 s either, so two neighbors that excuse each other for ever would pass. Only stories and `test_endless_waves.py` check those points. The checks of promise 2 and of the final tables are untouched |
| It allows three round trips more for gathering | The daemon waits for the same three round trips. The monitor lacks the daemon's cap of 0.5 s, which matters only above a round trip of about 130 ms |
| Campaigns give three exchanges in four sizes at which a few rows make a wave | The events of each seed are the same. Holds without waves now get a quarter of the seeds to themselves |
| `AWaveStaysInOrderThoughItTakesLongerThanAnyNeighborMay` and the unit tests of reports went with the reports | That is right, since such a wave no longer stays in order |

## As strict or stricter

| change | verdict |
| --- | --- |
| `check_done` also runs on routers with lone changes, and at each rising stage between iBGP neighbors | Stricter. It takes the router's word for which rows are lone, where it used to skip the whole router |
| `ALargeTableIsAskedAboutOnlyInPart` has its source abstain | As strict. The assertions are the same, and without that the wave would leave nothing to ask |
| `AWaveDiesAfterManyHops` uses 249 hops for 63 | As strict. It follows the daemon's new limit |
| Liars falsify markers, and the reader of catalogs knows them | Stricter |
| The tests of metrics, saved states and the dissector | They only gain cases |

## The third form

**The checks are strict enough, but only the monitor and the stories together.** Those of promise 2 and of the final tables are untouched.

| change | verdict |
| --- | --- |
| `end_of_gates` excuses only the prefixes that a wave may have changed | Stricter than the second form's. It is still wider than the router, since it counts all causes together, believes the sender's markers, and has no limit of 10 s |
| `check_done` excuses every row that the router keeps out of the wave | Looser. A router that kept all rows out would pass it. Such a row must then meet the ordinary limits on waits, unless `end_of_gates` excuses it |
| `keep_gates_closed` stalls both customers at once, and `NoAnswerVouches...` rejects the reflector's route | As strict. Both are needed to meet a gate at all, and their stories fail on the faults below |
| `NoMarkerOvertakes...` became `MarkersKeepTheirPlaces...` | Stricter. It also checks that an unrelated route passes the next router |
| The system tests of a paused daemon and of a leaving aggregate | They had become empty, since their routes no longer met a gate. Both now send those as a wave. The first then takes 11 s if no wait is given up, and the second fails if the router does not abstain |

Each of these faults was planted in the router, which then ran 100 seeds and the order's 73 stories.

| fault | seeds that fail | stories that fail |
| --- | --- | --- |
| every change waits in a wave | 10 | 7 |
| no wait is given up | 3 | 33 |
| "done" ignores the table and the kernel | 12 | 0 |
| "done" ignores routes that are still queued | 28 | 12 or more |
| no limit of 10 s | 0 | 1 |
| no row that a neighbor sends joins its wave | 0 | 25 |
| no marker says which routes are outside the wave | 0 | 2 |
| no withdrawal passes to make room | 0 | 2 |
| no withdrawal passes to end a loop | 0 | 2 |
| no deadline passes a gate | 0 | 2 |
| answers pass stopped news | 0 | 1 |
| a waiting row's next change passes | 0 | 0, and 1 with the new `ARouteThatWaitsTakesItsNextChangeAlong` |

That reader also made two changes to the monitor, each of which excuses slightly more.

- A message that holds both a wave's routes and others now counts towards a large change. The router counted those others and the monitor did not, so `campaign --first 91001240` failed without cause.
- The time to gather allows for the round trip of a neighbor whose session has just ended, as in `campaign --features --first 91023248`.

## That reader's own changes

A third model read these four, and planted no faults. **All may stay.**

| change | verdict |
| --- | --- |
| The monitor counts the routes of a mixed message towards a large change | Slightly looser, and needed. It also counts that message's routes of the wave, which the router does not. So it may excuse an unrelated change that follows a mixed message within 2.5 s. It excuses only waits, and only while markers show a wave |
| The time to gather allows for the longest round trip of any configured neighbor | Slightly looser than the fault required, since a neighbor that was never up counts too. The excess is three of that link's round trips |
| The paused daemon's test sends the other routes as a wave | Stricter, since they now meet the gate. It waits for a condition, so it would miss a wait of 10 s in place of 2. `ABusyNeighborThatIsPausedCostsAtMostTwoSeconds` checks that bound |
| The aggregate's specifics come from a busy customer | Stricter. The last assertion is the same, and the specifics are now behind a gate when the condition goes |

`LossesWaitNoLongerThanElsewhere` became `SoDoesAWaveWithLosses`, which asserts the opposite, because [the rule changed](waves-under-overload.md). `WithoutOverloadNobodyIsWaitedForLongerThanElsewhere` and `AWithdrawalWaitsNoLongerThanOnOtherHosts` take its place. The monitor's 2 s for a busy neighbor now grow with the router's `stretch`, which is 1 in every campaign. Nobody else has read those two changes.
