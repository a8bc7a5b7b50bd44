# What the fixes cost a mesh of 2,400 daemons

Commit 8dafb13 and e131e18 ran in turn, three times each, on 32 otherwise idle cores of an AMD EPYC virtual machine, under 8dafb13's lab.

```sh
kestrel-lab generate mesh --routers 2400 --members 600 --prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 \
    --multi-origin 0.02 --churn 10 --churn-seconds 4 --cut small,carrier,large,partition --seed 9101
kestrel-lab run mesh
```

Promises 1 to 4 held in all six runs, with no reset or suspicion without cause. The only last resorts were 19 in one cold start of e131e18. No router was restarted.

| seconds until clean | 8dafb13 | e131e18 | 07c1293, twice, on another machine |
| --- | --- | --- | --- |
| cold start | 17.9 to 19.1 | 17.5 to 25.1 | 20.1 to 22.1 |
| the cuts of three members | 2.5 to 4.4 | 1.2 to 1.4 | 2.7 to 4.2 |
| their returns | 1.5 to 3.5 | 0.9 to 2.7 | 1.9 to 3.6 |
| partition | 11.4 to 11.9 | 4.6 to 4.9 | 12.3 to 12.6 |
| heal | 7.0 to 8.1 | 6.2 to 7.1 | 9.3 to 9.8 |
| *longest gap in the partition* | 10.4 to 10.5 | 4.2 to 4.4 | 10.4 to 11.0 |
| *processor seconds, whole run* | 1,526 to 1,626 | 1,341 to 1,631 | 1,792 to 1,922 |
| *GiB at the peak* | 45.2 to 45.3 | 44.1 to 44.2 | 44.3 |

So repairs take two to two and a half times as long. Mending [208](bugs/208-detours-add-up.md) did not change that here. The suspects left are the pauses of a router that is behind or makes way (bug 1),
and the rest of the hold on a mutual backup (67). Neither was measured by itself.

## With the last fixes

One run of 1f4c7df on another day, with no run of e131e18 beside it. Promises 1 to 4 held, with no reset or suspicion without cause and no last resort.
The cold start took 24.4 s, the cuts 3.4 to 4.4 s, the returns 1.8 to 4.0 s, the partition 14.4 s and its heal 10.1 s. The whole run took 2,172 processor seconds and 46.3 GiB.
