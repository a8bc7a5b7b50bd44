# Reading the checks that changed with packed hosts

No checker's rule changed, and no older test was edited.

| change | verdict |
| --- | --- |
| On several hosts the lab polls 30 daemons a second for each core, and not 100 | As strict. Times and late routes come from the daemons' own clocks. Only the blame for holds is coarser. |
| `generate --brief` spaces its cuts by 11 s, and every third by 61 s | Accepted. Closer cuts make links poor, so the returns would time that penalty. Scenarios without `--brief` still have close cuts. |

## A host that becomes packed in mid-run

Two meshes ran on one core each, through cuts of a carrier and partitions with churn. From 10 to 40 s, 90 idle processes named `kestreld` shared that core.
All 64 daemons took the host for packed after 20 s, and for unpacked 600 s later.

| mesh | checks | result |
| --- | --- | --- |
| 40 routers on loopback, seed 9421 | 73 | Promises 1 to 4 held, with no reset or false suspicion. |
| 24 routers with `--forwarding`, seed 9420 | 71 | Every check was right. It was interrupted before the last two. A cut took 2 to 3 s while BFD rested. |

Reading the change found [bug 1210](bugs/1210-a-lowered-memory-limit-is-seen-late.md) and [bug 1211](bugs/1211-a-packed-host-overrides-bfd-times.md).
