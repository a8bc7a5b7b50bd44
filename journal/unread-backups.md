# Withdrawn in spite of a backup: behind, not wrong

## The question

With 50 daemons a core and overlapping faults, a record of the wire had shown 633 of 33,322 watched routes withdrawn from another member, although a backup
had been on offer for 3 s. The history check allows a router the whole deadline to read an offer, so it could not tell a router that is behind on its input from one that is wrong.

## How it was measured

The wire shows when an offer was delivered, not when it was read. So [a patch](experiments/unread-backups.patch) to 5153fae has each daemon log how far it has read each session,
and has the check list every such withdrawal with the messages that made the backup due: the best offer, and the end of any better one that this neighbor may not have.
A router is wrong if it had read them all.

Each campaign ran once, with 100 daemons, 900,000 prefixes of the realistic table, 200 faults in 40 s and a hold time of 9 s, on a busy AMD EPYC virtual machine. Every rule of the check held.

| | seed 604 | 603 | 605 |
| --- | --- | --- | --- |
| daemons a core | 50 | 50 | 100 |
| options | `--drop-packets` | `--drop-packets --plain 100` | none |
| withdrawals to other members | 20.8 million | 24.5 million | 15.2 million |
| of those, with a backup on offer for 3 s | 277,536 | 760,572 | 690,579 |
| the backup's link was dropping packets | 273,902 | 700,002 | |
| it had just come back, and could still be suspect | 11 | 50 | |
| its session had ended, by the daemon's log, before the wire showed it | | | 646,803 |
| the best route was one that this neighbor may not have | 3,618 | 60,357 | 4,167 |
| so was one that the record counts as lost, and that the router may keep until its hold timer | | | 3,534 |
| a pause or a full socket had held the withdrawal back | 5 | | 35,684 |
| **the router had not yet read what made the backup due** | 0 | **163** | **391** |
| **it had read it** | **0** | **0** | **0** |
| the longest that such a message lay unread | | 4.6 s | 7.2 s |
| withdrawals of last resort | 0 | 0 | 0 |

```sh
./kestrel-lab generate --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --seed 603 --routers 100 --prefixes 900000 mesh
./kestrel-history campaign mesh record --seed 603 --faults 200 --faults-per-round 200 --round 40 --hold 9 --drop-packets --plain 100 \
    --daemon SCRIPT > record.txt 2>&1      # SCRIPT runs: taskset -c 0,1 nice -n 10 kestreld
python3 sum.py record
```

## What follows

No router was wrong. Most of what looks like a backup on the wire is none: its link is cut, or a better route keeps it from being installed. The rest were behind on their input.
Those of seed 603 all came in the cold start, at one router with 34 sessions, and those of 605 during the faults. The first record was not at hand, so its 633 cannot be sorted in the same way.

Nothing was changed. Making withdrawals wait for unread input would spare these few, but would delay every withdrawal on a busy router, which promise 2 and the hold on loss both rely on being prompt.

A link that has just come back is another matter, since the router knows of that route: with 200,000 prefixes (seed 601) it accounted for up to 43,283 withdrawals.
That is the cost of [suspect links](suspect-links.md), not of a crowded host.
