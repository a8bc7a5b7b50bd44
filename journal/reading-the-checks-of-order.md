# A reading of the checks that ordered repair changed

A model that wrote none of these changes read them, up to and including 62eb3c8e. That is the second form of [a patch that has not landed](ordered-repair.md). The third form changed the monitor again, and nobody else has read that.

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
