# Two small savings in a cold start

Profiles of crowded cold starts showed the prefix index at a quarter of a daemon's time, and one cost that is quadratic in a hub's sessions. A trial on another machine gained 15% from the first, and up to 19% at hubs from the second.

We ran 200 daemons in 200 members on five cores, with 900,000 prefixes of the realistic table. Whole meshes in turn varied by 30%, so both builds shared one mesh, and then swapped halves. Cells are the mean CPU time of a daemon, over four meshes.

| change | before, ms | after, ms |
| --- | --- | --- |
| the index grows in the order of pages, and prefetches 128 entries ahead into L2 | 147.5 | **151.5** |
| a row waits once for a catalog's replies | 149.9 | 143.9 |
| shared encodings and counted effort, which this mesh hardly uses | 143.4 | 143.7 |
| all that was kept, without the far prefetch | 154.6 | 141.1 |

**The far prefetch lost on this machine,** a virtual AMD EPYC, although it was most of the trial's gain. Samples of inserting, for 100 daemons in one mesh:

| prefetch | samples | the other half of that mesh |
| --- | --- | --- |
| into L2, one for each insert, 128 ahead | 1,800 | 1,158 with bursts into L1 |
| into L2, in bursts, two blocks ahead | 1,691 | 1,009 with bursts into L1 |

So the bursts into L1 stay. We did not find out how the two machines differ. [The patch](experiments/far-prefetch.patch) is kept for other processors.

Growing in the order of pages cut the index's resizing from 399 samples to about 160. It was not timed alone, but the rows above leave it about 5%. It takes up to 5 MiB at once, so it happens only if four times that is left under a memory limit.
It also waits until the shards would be five eighths full, and not half, so that fewer middling tables get the largest size.

The trial of waiting once did not note a skipped row as waiting, so the router could have called itself settled too soon. It does now.
