# Changes that meet a reload half done

A reload is applied by walks over the table, a slice in each turn. Several shortcuts in output took it that a neighbor holds what
the present policy makes of a route, which is false until the walk has passed. They were found on running daemons.

| shortcut | what stayed wrong | now |
| --- | --- | --- |
| a resend left rows without a route to the writer, which never comes to them | a route server's client kept dead routes | such rows are withdrawn |
| a route that looks the same to other ASes was not sent again to a neighbor without rules | a community of a removed rule | not while the neighbor's old rules are being undone |
| our new prefixes were offered before the old ones were withdrawn | the neighbor's limit ended the session | changes, withdrawals, and then additions |
| new routes left while a walk, or the writer, had yet to find what a new list refuses | the same, with 24,032 routes for a list of 20,000 | below |

One suspicion was wrong: that a client might miss a switch between our default or blackhole route and a second choice. No key gives a client either.

## Why no campaign saw them

Only one seed in 100 had a table that takes several slices, an origin's prefixes share a row in each page, and events came too far apart. The history
check reloaded only prefix files.

| attempt | found on 5153fae |
| --- | --- |
| simulator: thousands of rows, and random changes a few turns apart | the limit in one seed of four; the dead routes in 1 of 16 with a server; the community in none of over 100 |
| and rules that test the member's tag, the same path through a colleague, and two set sequences: a trial that is rolled back, and two reloads in two turns | 19 of 48 seeds, and 15 of 32 with a server, of the first three kinds |
| history check: bursts with other rules on each session | nothing in 3 campaigns |
| and the same rules on all sessions, and shorter bursts | the dead routes in 2 of 4 |

A later resend mends a wrong route, so the simulator settles between bursts. The history check could have modeled each router's rules in time. But
it cannot see when a reload or a record takes effect, so it would have had to allow both versions for a deadline anyway. Its bursts end with the usual policy instead.

## New routes after a change of policy

| option | cost |
| --- | --- |
| walk twice, for refusals and then for the rest | twice the work, in import, in export and in a resend. Not built |
| run each neighbor's filter as a row is marked | the filter runs twice for each route, and the walk may still find additions first. Not built |
| **new routes wait for the walk, and then for one lap of replacements** | they are late by the time of the reload |

Lone changes from input do not wait. Walks that follow each other are [bug 41](bugs/041-endless-reloads-trip-a-limit.md).
The wait for replacements has no such bound, as it ends with one lap, however slowly the neighbor reads.
