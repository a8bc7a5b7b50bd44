# Less work for each row

**The routing thread now takes 9% less time in a cold start, 9% less in a partition and 15% less in a heal. The targets for the 2,400 daemons are all still missed.**

With [ordered repair](ordered-repair.md), a crowded mesh keeps its cores over 90% busy, and three quarters of that is the daemon's own code. So each daemon needs less to do.

## Where the time goes

Commit 5dbfd4eb ran in turn with 4b15e60b, three times each, on 32 cores of a virtual AMD EPYC. The new commit has ordered repair and the changes below, and the old one has neither.

```sh
kestrel-lab generate mesh --seed 9377 --routers 2400 --members 600 --prefixes 900000 --set-size 6.5 \
    --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 --cut partition --brief --rounds 1
```

Every run passed the lab's checks, with no reset, false suspicion or last resort. Memory was 46.0 to 46.6 GiB, against 47.1 to 47.2.
Cells are medians for the new commit. The [limits are the lab's](where-the-time-goes.md#how-the-limits-are-counted). No time went to disks, and prefixes are in millions.

| event | limit, s | half | 90% | last | CPU-s | cores: computing / kernel / idle / stolen | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 18.5 | 19.0 | 19.1 | 557 | 71/23/2/5 | 1/83/16 | 298 | 7,042 / 4,420 |
| partition | 0.46 | 3.31 | 3.50 | 3.58 | 104 | 74/19/7/0 | 1/68/30 | 151 | 3,565 / 2,618 |
| heal | 0.46 | 3.19 | 3.38 | 3.45 | 102 | 79/16/4/2 | 1/74/24 | 108 | 5,118 / 2,618 |

The hypervisor took up to 8% of the cores in the first two pairs of runs, and nothing in the third.

| seconds, old → new | first pair | second | third, on a quiet host | target |
| --- | --- | --- | --- | --- |
| cold start | 23.3 → 19.1 | **18.8 → 20.0** | 16.0 → 13.8 | 8 |
| its messages, in millions | 32 → 25 | **32 → 35** | 33 → 16 | |
| partition | 5.79 → 3.58 | 5.01 → 4.25 | 4.39 → 3.53 | 1.5 |
| heal | 5.53 → 3.45 | 5.49 → 3.97 | 4.21 → 3.22 | 2 |

The partition and the heal lie outside the old ranges. **The cold start does not, and its median is no better.** On the slower host it sent as many messages as without the order.
The likely cause is that the wave outlasted its limit of 10 s, but that was not traced.

The last router did no more work than the others. It waited for a core: 16.6 s in the cold start, 2.0 s in the partition and 3.0 s in the heal. In the partition it also waited 1.4 s for detection. No tail exceeded 0.25 s.

## What each change gained

The machine was very busy, so both builds shared one mesh of 400 daemons on six cores, and then swapped halves. That mesh has 300 members and seed 9101.
Figures are the routing threads' samples in `perf`, from one such pair of runs. Unchanged functions agree within about a tenth of their own time.

Single changes are given by the samples of the functions concerned, in percent of the whole event.

| change | cold start | partition | heal |
| --- | --- | --- | --- |
| A stopped twin's catalog is named by the place that its row remembers, and not by a search of its homes | −1.1 | −1.8 | −2.7 |
| Output loads a row's deadline and its awaited catalog ahead | −1.2 | −1.0 | −3.0 |
| Holdings are loaded ahead, and they and `RowSet` are inlined. g++ had stopped inlining them | −0.9 | −3.9 | −4.1 |
| A body's ordinary labels are checked without a loop over each one's communities, and four prefixes at once | −2.3 | | |
| New twins and doubtful entries are loaded in more and longer passes | −1.9 | | |
| Narrow keys are hashed as they are stored | −0.2 | | |
| The planner loads roles and rests ahead | −0.4 | −0.7 | −1.0 |
| **those together, as measured** | **−7.8** | **−6.9** | **−10.6** |
| A record for a whole catalog takes its rest without reading its pages. The planner's loading grew by nearly as much | | −0.2 | −0.5 |
| A customer asks who else holds its prefixes by groups, and not one by one | | −1.1 | |
| Records' catalogs are loaded in one more pass, 32 at a time, and new twins are sorted by counting | −0.1 | −0.7 | −0.3 |
| **those together, as measured** | **−0.9** | **−2.3** | **−2.1** |

The third row overstates its gain, since some of that time moved into the callers.
All figures in this entry are with batches of 32 records. **Those went back to 16,** since a costly message then took 1.7 million steps in one turn, which failed a test. That gives up at most 0.7%.

| all changes, against 3f096828 | cold start | partition | heal |
| --- | --- | --- | --- |
| that mesh | −9% | −9% | −15% |
| many origins, 200 daemons | −13% | −16% | −22% |
| dense, 300 daemons | −8% | −7% | −11% |
| standard BGP, 200 daemons | −2% | −3% | −2% |
| the filtering chain, 400 daemons | −3% | −5% | −4% |

## What lost

| | cold start | partition | heal | |
| --- | --- | --- | --- | --- |
| huge pages for the whole heap | +28% | −2% | −2% | Clearing them took the kernel a third of a cold start. They also cost about 1 MiB a daemon |
| `-march=x86-64-v2`, for `popcnt` | −2% | −1% | −4% | That is too little to give up processors without it, such as QEMU's default one |
| `-fno-tree-slp-vectorize` | +1% | 0 | 0 | |
| loading a row's role and audience ahead in output | | −0.3% | −0.1% | It only moved the wait |

Link-time optimization with higher inlining limits was stopped unmeasured, since its build took over ten minutes on that machine. [It gained nothing before](repair-cost.md).

I expected the waits to be for the TLB, since prefetches themselves stall. But with huge pages the repairs were only 2% faster.

## What stands in the way

| target | a daemon takes, on the quiet host | it may take | |
| --- | --- | --- | --- |
| cold start, 8 s | 175 ms | 107 | The kernel has 24%, the index 16%, and bodies and copying 11%. Without the last two it would still need 128 ms. It is also near the wave's limit, as above |
| partition, 1.5 s | 42 ms | under 20 | Its last link is detected only after 1.4 s, on saturated cores |
| heal, 2 s | 40 ms | 27 | Routers send twice the fewest prefixes, which includes churn |

**A repair's profile is flat.** No function has over 4.2%, and no instruction over 0.7%. The hottest ones wait for memory, even in arrays of 60 KB, since 75 daemons share a core's cache.
A twin's row is read anew by import, the decision, two observers and output at each gate. So more prefetching has little left to gain, and the next step is fewer visits.
One way is to leave a wave's good news undecided until its gate opens. That was not built.

**The filtering chain is bound by its messages.** 400 daemons on six cores sent 2.0 to 3.1 times the fewest prefixes, in 19 to 32 million messages for each event. Each event took 25 to 30 s, which is longer than a wave may last. No function has 4%.

**A standard UPDATE costs about what it did.** The largest parts are finding runs of prefixes, at 8%, and matching a series, at 5%. Both already overlap their waits, and neither was changed.
