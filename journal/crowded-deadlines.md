# Deadlines of 1,000 daemons on 8 cores

At 6ccd5251, the dense mesh kept its promises, but many origins, standard BGP and the filtering chain did not.
Commit f08b8d9a mended bugs [562](bugs/562-waiting-rows-slow-a-cold-start.md) and [563](bugs/563-failovers-held-too-long.md).

## The fixes on fresh seeds

This is d2d34dd2 with those fixes. Four meshes ran side by side on a fresh machine with 32 AMD EPYC cores and Linux 6.18, whose memory had been touched once. They had the options of
`test_thousand_daemons.py`, but `--brief --cut large,partition`. Cells are seconds until clean in three runs. The earlier daemon was not run there.

| mesh (seeds) | cold start | cut | partition | heal | verdict |
| --- | --- | --- | --- | --- | --- |
| dense (56100, 56200, 56300) | 37; 37; 37 | 2.2; 1.9; 1.8 | 12.8; 6.7; 7.4 | 9.4; 7.1; 8.7 | held, but [one session was reset](bugs/564-a-dense-start-resets-a-session.md) |
| two origins (56101, and so on) | 48; 49; 49 | 1.7; 1.8; 2.4 | 11.4; 8.9; 11.1 | 11.5; 10.7; 12.8 | held |
| many origins (56102) | 59.9; 57; 56 | 3.1; 2.4; 2.6 | 11.1; 12.3; 12.0 | 10.8; 12.1; 12.3 | held, with no slack in the cold start |
| standard BGP (56103) | 52; 54; 48 | 26; 22; 11 | 16; 17; 18 | 34; 24; 30 | **promise 2 broke in each** |

## Smaller meshes without them

Commit d2d34dd2 played a partition and its heal on such a machine, with seeds 57200 to 57203 and 57300 to 57303. Every run kept the promises, and reset nothing.
An earlier round, on untouched memory, was stopped after 92 s and has no verdict.

| mesh | cold start | partition | heal |
| --- | --- | --- | --- |
| two origins, 600 daemons | 29; 29 | 6.5; 5.6 | 8.0; 8.6 |
| many origins, 600 | 36; 41 | 7.3; 7.8 | 7.1; 7.5 |
| standard BGP, 600 | 27; 30 | 9.9; 12.2 | 11; 18 |
| the filtering chain, 400 | 12; 12 | 9.9; 13.4 | 14; 18 |

## The attempts

Each row is one run on Linux 7.3, beside compilers on other cores. The same cold start varied between 46 and 59 s, so small differences mean nothing.
*Ends* is when the last lost route left an end of a cut link, and *neighbors* when it left their neighbors. The deadline is 14 s.

| many origins, seed 931 | cold start | partition | ends | neighbors |
| --- | --- | --- | --- | --- |
| 6ccd5251 | 79 | 17.0 | | at least 15.4 |
| fewer looks at waiting rows, as in all rows below | 55 | 13.6 | 10.9 | 12.8 |
| failovers held for 3 s | 59 | 15.3 | 12.4 | 14.8 |
| for 4 s | 57 | 12.0 | 11.2 | 11.5 |
| **for 4 s, and a sweep in one turn**, which all rows below have too | 50 | 11.5 | 5.8 | 10.7 |
| 3 s, and [turns of 4 ms for 12 s after BFD's alarm](experiments/short-turns-after-an-alarm.patch) | 46 | 11.8 | 4.4 | 11.4 |
| 2 s, and such turns for 6 s | 46 | 13.1 | 9.3 | 12.5 |
| 2 s, and turns of 10 ms for 12 s | 50 | 12.5 | 8.4 | 12.3 |
| 2 s, and turns of 8 ms for all who hear several networks blamed | 52 | 16.4 | 9.3 | 16.1 |
| 2 s, turns of 4 ms after an alarm, and otherwise of 12 ms | 55 | 14.9 | 7.5 | 14.7 |

**Short turns were a wrong guess.** They speed up most verdicts, but the flood then starts sooner and starves the last routers. The dense partition took 12 and 15 s with them, against 6.5 without.

**Standard BGP** needed 129 processor seconds for its partition, and the deadline leaves about 100. The last neighbor was clean after 18.5 s with short turns after an alarm,
after 22.3 s if the alarm also raised the priority by ten steps, and after 24.8 s with turns of 8 ms throughout. Favoring the writers starves the readers. Its profile has no function over 6%.

| the filtering chain, seed 9425 | cold start | partition | heal | neighbors |
| --- | --- | --- | --- | --- |
| 6ccd5251 | 36 | 59 | 92 | at least 24.7 |
| a withdrawal for every held loss, and 8 s of patience | 41 | 48, with seven times the harm | | 37, for 3 paths |
| short turns and a raised priority after an alarm | 43 | 53 | | 46 |
| short turns, and 30 s more for holds that are no failovers | 37 | 53 | | 49 |
| a starved router asks about every move to another source, with four times the patience | 101 | 83 | 106 | 80 |

The heal changes each route about twelve times, against three in the cold start. Asking was meant to order those waves. With 500 daemons on 4 cores, and no deadline for 30 s more,
it did cut the heal from 44 s to 30 and the partition from 36 to 22. With 1,000 and the usual deadlines it failed. The guess is that the questions themselves overload the hubs.
