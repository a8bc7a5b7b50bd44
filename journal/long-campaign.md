# What long campaigns found

The tests run few seeds. [The long campaign](../docs/simulation.md#the-long-campaign) and about 60,000 seeds before it, from 771000000 to 773300000,
met faults that show once in thousands.

| seed | what failed | cause | outcome |
| --- | --- | --- | --- |
| 771200157, `--route-server` | `history` showed an old path as the present one | an offer's id was freed and used again within a second, and passed for the same route | mended: the path is compared too |
| 771102054, `--features` | a neighbor kept a route that a reload had forbidden | a reload passed over recipients that were due a route, even if that waited for the kernel | mended |
| 773200209 and five more, `--route-server` | a reload of export rules sent a client the route that it held | where MEDs tangle the ranking, every client that might be affected was marked | mended: a reload moves no offer, so it walks the real ranking |
| 772203541, `--route-server` | a lost route seemed to outlive promise 2 | its backup read just the same, and changed again before the router was idle, when alone the monitor looked | the monitor now looks at the change too |
| 780058181 | a session outlived its hold time by 1.3 s | the daemon excuses silence after a backlog of [1 KiB](crowded-hosts.md), and the monitor after 16 KiB | left failing. The daemon's bound is meant for small segments, which fill a window early. Giving it to the monitor would loosen the check |

The long campaign began on f792237. One of the six repeats, 780200474, was in it. It went on with 8d3d5e5, which has the third and fourth rows' changes,
and its seeds with `--route-server` were all run on that. The fuzzers ran on f792237.
