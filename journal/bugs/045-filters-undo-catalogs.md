# A mesh whose members filter and tag was too slow for promise 3

**Found by:** the benchmark `lasting`. [Catalogs that wear](044-catalogs-wear.md) have a file of their own.

**How it showed:** At 125 daemons a core, promise 3 allows 125 daemons 60 processor seconds. With the [policies of the journal](../catalogs-lasting.md#filters) a cold start took 120 to 145, and a heal 100.

```sh
PYTHONPATH=tests/system:bench python3 -m lasting build/bin --routers 125 --changes 0 --repeats 1 --policy \
    import-list import-length import-community import-tag export-tag export-prepend
```

**Cause:** No policy was the one to blame. Cold starts of 45 daemons with 8226e9b, one run each on two cores of a busy machine:

| policy | processor s | MB | why |
| --- | --- | --- | --- |
| none | 7.0 | 339 | |
| `import-tag` | 11.0 | 341 | the filter ran for each label of each announcement |
| `export-tag` | 9.3 | 1,135 | a filter that touched communities got UPDATEs |
| `export-prepend` | 13.6 | 1,218 | the same |
| `import-length` | 18.4 | 1,478 | since [bug 22](022-catalog-shows-rejected.md), a catalog with one rejected entry was named to nobody |
| `import-list` | 14.1 | 1,107 | the same |
| `import-community` | 12.1 | 865 | the same |

With all six nearly every route travelled in UPDATEs, and each was decoded and judged by itself. No function had over 8%.

**Fix:** It has two parts, and the wire is unchanged.

1. A filter runs once for each class of a catalog's entries, on import and on export, with or without tails. That serves the first three policies.
2. A router that must hide some entries names an *edition*: the catalog without them, which has its own digest, so it allows no guess at what is hidden. That had been rejected before,
   because a neighbor that gets two editions would make twins of all their prefixes. Now it recognizes the second by its entries, and keeps only a translation of its sets. The few prefixes that the first lacks stay loose.

Routes that come under an edition bear the name of the whole catalog. So a router shows no entry that the route's source did not list, and does not use that name towards an
internal neighbor that would then show more.

| 125 daemons, processor s and MB, one run each | cold start | partition | heal | MiB a daemon |
| --- | --- | --- | --- | --- |
| six policies, 8226e9b | 145; 8,840 | 50 (earlier) | 100 (earlier) | 28.7 |
| six policies, with the fix | 40; 1,882 | 12; 117 | 21; 536 | 21.1 |
| all nine, with the fix | 40; 1,795 | 11; 116 | 17; 483 | 21.0 |

Both builds ended with 111,609,563 routes under the six. With all nine and 30 daemons, every route of every table was equal in all its attributes. The parts were not measured apart on this mesh.

Two faults of the first version were found by fresh seeds of the simulator (`--overlaps`, 84083; and with `--features --compare`, 81022). An edition could be named for a route
that was not in it, and such a route waited for the reply to that name.

**Test:** `test_members_that_filter_and_tag`, and `catalog_filters_test.cpp`. The simulator's monitor checks each edition's body against the export filter, as it does any other.

**Cost:** A router fetches each edition that it is named: 1,882 MB, where a mesh without filters would send about 950, going by the 45 daemons above. A daemon of 0.3.0 that is named two editions
makes twins of their prefixes, which costs it time and memory but changes no route.

**Still slow:** import filters that use RPKI run for each entry; export filters that use it, or that remove a label's communities, and filters that reject over a quarter of a catalog, lead to UPDATEs.
A mesh of those was not measured.
