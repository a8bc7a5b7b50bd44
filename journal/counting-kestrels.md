# What counting the host's Kestrels costs

## The problem

After [ordered repair](ordered-repair.md), three things seemed slower: cuts and partitions among 2,400 daemons, partitions of an idle mesh, and the cold start of a crowded chain.
A cut sent as many messages as before, but used more processor time, mostly in the kernel. A profile showed the daemons reading `/proc` just as the cut began.

A daemon that had waited 0.15 s for a core [counted the host's Kestrels](waves-under-overload.md) again, if its last count was 10 s old. So all of them counted at the start of a repair, ahead of their routing.
Beside 2,400 sleeping processes on 32 cores, that count takes 5 to 12 ms. For all daemons that makes 12 to 29 processor seconds, and a large member's cut among 2,400 used 5 to 19 more than with e0211dd8.

## The changes

- An overloaded host's count is kept for ten minutes, as a packed host's is.
- A packed host's count reads only a sample of the names, weighted by each process's share of our cores. Beside those 2,400 processes it took 6 to 8 ms, in place of 29 to 36.

The two were measured together, with 600 daemons on 8 cores and three runs of each build in turn. Compilers kept the load average at 200 to 300, and the machine had thousands of other processes, which makes each count dearer than on a host of its own.
The mesh is `--seed 9643 --members 150 --prefixes 750000 --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 --cut carrier,partition --brief`. Every run passed the lab's checks.

| | e0211dd8 | 2545a932 | with the changes |
| --- | --- | --- | --- |
| the cut, s | 1.14; 1.16; 1.05 | 0.99; 1.31; 1.04 | 1.14; 0.93; 1.09 |
| its processor seconds | 17.3; 17.3; 16.5 | 26.3; 28.5; 26.2 | 21.7; 16.8; 23.1 |
| the partition, s | 2.82; 2.28; 1.90 | 2.18; 2.70; 2.10 | 1.61; 1.88; 1.51 |
| its last detection, s | 1.65; 1.16; 1.03 | 1.44; 1.87; 1.20 | 0.91; 1.03; 0.88 |
| the heal, s | 3.00; 2.55; 2.90 | 3.95; 3.51; 2.52 | 2.17; 1.73; 2.25 |
| the cold start, s | 12.4; 12.7; 8.5 | 13.9; 8.7; 10.5 | 8.7; 9.0; 9.5 |

**The longer wait for detection is gone.** The cut still uses more processor time in two runs. The likely cause is the count for a packed host, which comes 20 s after the start, as that cut does. The 2,400 were not run again.

## The idle mesh's partitions are no slower

60 daemons ran on four cores with `--link-delay 10`, as `--prefixes 60000 --multi-origin 0.3 --seed 33 --cut partition --brief --rounds 4`, tiered and as a chain, twice each.
A partition takes either about 1.0 s or about 1.45 s, and the lab puts the difference down to a hold. Both builds do that, so two single runs can differ by half.

| 16 partitions | median, s | over 1.3 s | longest, s |
| --- | --- | --- | --- |
| 4b15e60b, without order | 1.02 | 5 | 1.49 |
| 2545a932 | 1.01 | 3 | 1.52 |

**Its cold start is slower on this machine:** 1.1 to 1.2 s with the changes, against 0.9 to 1.0, and 0.6 processor seconds more. That fits one walk through the machine's thousands of processes for each daemon. A host with fewer than 85 processes for each core makes no such walk.

## The crowded chain still starts slowly

1,000 daemons ran on 8 cores with `--shape chain --seed 9653 --prefixes 400000`, once each, under `perf`.

| | seconds | processor seconds: all | outside the kernel | reading `/proc` | BFD's thread | idle cores, % |
| --- | --- | --- | --- | --- | --- | --- |
| e0211dd8 | 12.9 | 109 | 70 | 1 | 4.4 | 2 |
| 2545a932 | 12.0 | 95 | 54 | 10 | 9.7 | 16 |
| with the changes | 13.1 | 105 | 59 | 12 | 8.8 | 13 |

The order saves work, but leaves cores idle while few routers have their turn. The lab puts over 7 s of the last router's wait down to that. Only slices of the table would fill them, which is no small change.

The counts take a tenth of the time, so they were no wrong guess, as [an earlier comparison](waves-under-overload.md#1000-daemons-beside-e0211dd8) had it. The sample does not help here, since listing the processes costs more than reading their names. That grows with all of the host's processes, and that comparison ran 4,000 side by side.

## Several stuck neighbors still cost 10 s

The aim is 2 s. A router cannot tell two neighbors that excuse each other from two that honestly deliver a long wave, so only the limit on a whole wave bounds them.
A limit of 2 s would meet the aim, and was not tried. Waves that outlast their limit [cost more than none](waves-under-overload.md#the-problem), and the cold start of 60 daemons already takes over a second.
