# Routers that could take each other's routes left them together

**Found by:** a model that ran `kestrel-sim corners` with more routers and longer round trips, to see what was left of bugs [246](246-two-backups-never-settle.md), [312](312-four-providers-never-settle.md) and [315](315-silent-at-three-providers.md).

**How it showed:** A customer was demoted or silent at all its providers, or at all borders of one. Other members lost its routes for seconds, and behind a distant route server they flapped for over 60 s.

**The invariant:** Of the routers that could each take another's route, one leaves later than news of the others takes to arrive. It then has no reason to leave, so one route always stays.
[Stays](new-stays-that-cross.md) were meant to keep that, and broke it in five ways.

| cause | fix | without it alone |
| --- | --- | --- |
| After a change of import rules, neighbors knew the route by its former path, and questions about that were answered. So two routers vouched for each other | The former path is barred while its heir stays | 370 gaps |
| All but the lowest AS waited equally long | The highest of several waits one turn longer | 420 gaps, and 36 in silences |
| So did all but the lowest border of one AS | The same | 114 gaps in silences |
| A turn was 0.7 s on any link | It is at least three round trips | 240 gaps |
| A route that was beaten again after a fallback was left at once, so only chance ended a flap | It stays, like one that has become worse | 75 s to rest |

**Why a timer:** The order is an invariant, but the length of a turn cannot be one. The routers may be in different ASes, and standard BGP has no message that says "I am staying" or "I have heard". So a rival that stays looks the same as one whose news is still on its way.
A turn of three round trips is a guess at how long news takes, and the cases under "Left" are those where it is too short.

The last column counts the runs in which a bystander lost the route. There were 1,020 demotions, with 2 to 40 providers and round trips of 0.02 to 0.8 s, and 640 silences, at 2 to 8 routers.

| | demotions with a gap | the longest flap | silences with a gap |
| --- | --- | --- | --- |
| before | 650 | over 74 s | 150 |
| with those five | 180 | 38 s | 0 |
| and without the random waits that are narrower than four round trips | 180 | 22 s | 0 |

**Test:** `tests/system/deadlines/test_leaving_in_turn.py`, and the stories `LeavingInTurn`, `ManyDoubts` and `DistantCrowd/RepeatedLockstep`.

**Cost:** If several lower ASes offer the backup in UPDATEs, or the router has a distant neighbor, a demoted route stays for up to 1.5 s in place of 0.8 s. A route that is beaten within 5 s of a fallback can stay as long.
Doubted routes stay no longer than before. Processor time was not measured.

**Failed attempt:** At first the longer stays made a round of the flap outlast the 5 s in which fallbacks are counted, so the random wait never began. With round trips of 1.2 s, half of the runs of 16 providers never rested. A stay now keeps the count alive.

**Left:** All 180 gaps are behind a route server, which shows each client only one rival. The providers then leave one at a time, and a stay is over before the last has heard.
The random waits thin the crowd until the order suffices, which is still chance:

| round trip to the server | the worst of 50 runs with 4 providers | with 16 |
| --- | --- | --- |
| 1.2 s | 7 s | 37 s |
| 2 s | over 60 s | over 60 s |

## Shortened for a stop

The figures above are for stays of up to 2.8 s. But a stop drains for only 2 s, and a model testing the change found that a provider with any neighbor 0.35 s away then still used the stopping customer when it ended (`test_stay_outlasts_a_stop.py`).
A router now waits at most 1.4 s for its turn, and the traffic moves 0.5 s before the end.

In `kestrel-sim corners --trials 10`, whose round trips are up to 0.4 s, 80 of 720 demotions then had a gap, where 410 had before this work. All 80 were behind a route server, and the longest flap fell from 21 to 12 s.
Sixteen providers 0.8 s from their route server still rest within 30 s in each of 100 runs. Four on real daemons took 17 s in one run, against 5 s with the longer stays.
Four providers that meet directly, at a route server and at an upstream now have a gap with round trips of 0.8 s, which took eight before. Two still have none (`DistantPair/LeavingInTurn`).
The disabled story `DistantCrowd/LeavingInTurn` has two cases with four providers, which passed with the longer wait, one with eight, and one behind a route server. Each was run with the shorter wait, and has one gap.
