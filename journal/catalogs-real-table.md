# Catalogs for the real table

## The problem

Catalogs listed only configured prefixes, with communities as their labels. The lab's real table has 577,488 prefixes with 76,676 paths,
and enters each member in UPDATEs from a customer. So it crossed the mesh as one UPDATE for each attribute set, 150 million in a cold start.

I expected that to be slower than 0.2.0, since route groups had gone. It was not: groups had gained nothing on this table.

## Measurements

```sh
kestrel-lab generate real --routers 600 --members 400 --real updates.et-header.2015.gz \
    --churn 10 --churn-seconds 4 --cut carrier,large,partition --reset --brief --seed 77
```

CPU seconds until clean, on one virtual machine with 8 EPYC cores. Each figure is one run of one seed. The host was shared, and
page faults are a third of a cold start, so that column varies most. Runs marked * were under `perf`.

| | cold start | carrier | 10% member | partition | heal | MiB a daemon |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 424; 372 | 29.6; 29.8 | 14.0; 13.2 | 88; 102 | 224; 245 | 35.0; 34.9 |
| catalogs without tails | 241 | 21.4 | 13.3 | 66 | 153 | 31.6 |
| with tails * | 118 | 2.7 | 0.87 | 11.6 | 25.5 | 14.3 |
| with tails, asking, and a tighter table | 100 *; 61; 87 | 4.3 *; 4.4; 4.6 | 0.79 *; 0.88; 0.80 | 11.6 *; 13.9; 12.1 | 22.8 *; 25.7; 22.6 | 13.1; 13.1; 13.0 |
| times less than 0.2.0, by the means | 4.8 | 6.7 | 17 | 7.6 | 9.9 | 2.7 |
| the target | 5 | 8 | | 8 | 12 | 2.5 |
| the prototype's estimate for the product | 35 | 2.0 | 0.6 | 5.6 | 10 | 9 to 10 |
| a prefix test added to every import filter: 0.2.0 | 454 | 33.8 | 10.6 | 96 | 264 | 34.7 |
| the same, with tails | 162 | 12.1 | 0.96 | 42 | 121 | 13.1 |

**Memory meets its target. Processor time misses all four**, by 4 to 18%. Repairs have a flat profile, in which no function has 5%.
A heal has 2.5 million announcements, as the prototype had, so the rest of the distance is the cost of each.
The carrier's cut was clean after 0.44 s in the one run before asking, and after 1.1 to 1.2 s in the three with it, for 60% more processor time. I did not trace that.

## The design, and what else was considered

None of the alternatives was built.

| question | chosen | not chosen |
| --- | --- | --- |
| where a tail is kept | in the label, after a mark, so all that already narrows by label narrows by tail | a second store beside the labels, which every caller of `unpack` would have had to pass |
| how offers are ranked | a prefix's offers are all tailed or none is. Equal tails cancel, so the decision is unchanged | the tail's length in the offer, which gives a catalog one offer for each length |
| how much of the path is the tail | all of it, up to 32 ASes, so a head may be empty | all but the first AS. That varies between the routes of one feed when it comes from a route server, as the lab's does |
| when to cut | after import and before output, once a neighbor takes catalogs. The router where routes enter keeps them in rows | holding UPDATEs back until they are listed. That delays routes, and cannot help those that came before the first Kestrel neighbor |
| whose routes | customers' | every plain neighbor's. Two border routers with a full feed each would make every prefix a twin with two labels, and pay for catalogs that carry nothing |
| filters | classes of labels, remembered for each catalog and policy | a run for each label. Every router in this scenario tags what it learns, and the last row above is about what that costs |
| the origin limit | an upper bound, and a count of the tails only when the bound passes the limit | counting each entry as it comes and goes, which would cost every repair its prefixes again |
| a neighbor whose AS is in a tail | is not told the name, and gets UPDATEs | a mask for each neighbor and catalog |

`tests/sim/stories/catalog_tails_test.cpp` sends random UPDATEs, catalogs and reloads, and compares what each neighbor is told with what a fresh
router without catalogs tells it. It passed 400 seeds, and the suite runs 16.

## What is left

- An export filter that tests prefixes, RPKI or a pattern of paths, or rejects any entry, means UPDATEs for that neighbor. Smaller catalogs for it are not built.
- On import such a filter runs for each label. Classes of prefixes within a class of labels would recover part of the last row.
- A provider's or peer's full table travels in UPDATEs.
- Nothing is cut again. A prefix whose path changes for good, or which a customer announces to two routers at once, stays in rows. Neither case was measured, nor an hour of real churn.
- Cuts follow the order and the batches in which routes came. If the router where they enter restarts, its new catalogs may differ from those that the mesh still has, and their prefixes are then twins.
- `history` gives no path for a past change to several tails at once, as for any event with several paths.
