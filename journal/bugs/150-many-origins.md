# Prefixes with many origins make a cold start far too slow

**Mended only in part:** the start takes 61 to 68 s, where it took 108. [Standard BGP](011-slow-start-in-standard-bgp.md) has a file of its own.

**Found by:** a model testing the core as a whole mesh.

**How it showed:** With four more origins for about 22,000 prefixes, 1,000 daemons on 8 cores took 104 s to start, against 48 s without.

**Cause:** The suspect was that the further origins give other communities. It was the smaller part: with equal communities the start took 361 processor
seconds for 379. Each daemon meets 180,000 entries whose prefix it already has, and a profile of 500 daemons on 4 cores showed:

1. Making those twins took about 150 s, nearly all of it waiting for memory. Each was looked up twice by binary search, its homes were copied
   twice and stored again in a hash table, and a list of several kilobytes was moved. The loads started for a whole body at once, and had left the cache when they were needed.
2. Each naming of a catalog read the row of every twin, for rejected routes that did not exist: 14 s.
3. A route whose catalog had another label than the table was spelled out, lost its name, and went on in an UPDATE for each label.
4. The search for overdue routes read every row, and annexes were copied thirteen times as they filled and tidied every 2 s: about 15 s.

**Fix:** In the same order:

1. A twin is found by its rank in a bitmap (`TwinList`), a further home is a link that is added without reading the others, and the loads run twelve entries ahead.
2. The offer store counts rejected and confined offers, and without any no row is read.
3. An offer that bears a name has that catalog's label (`route_labels.hpp`). This holds for any number of origins, for our own routes, and behind import filters.
4. The search reads only dirty rows. An annex grows in three steps, and its splits do not hasten tidying.

**Test:** `twin_labels_test.cpp`, of which three cases fail without part 3. The others check that UPDATEs and filters read the right label.
Parts 1, 2 and 4 change only time. `test_thousand_daemons.py` has the mesh, and is still expected to fail.

**Cost:** Reading the attributes of a twin with several labels walks its homes.

## Runs

Cold starts of `--multi-origin 0.1 --seed 931` with the further origins, one run each. First 1,000 daemons on 8 cores of an otherwise idle AMD EPYC virtual machine:

| build | clean, s | processor s | million UPDATEs | last resorts | GiB |
| --- | --- | --- | --- | --- | --- |
| 9432fff | 107.7 | 835 | 42 | 2,994 | 29.7 |
| cbc0d0c | 60.8 | 467 | 16 | 129 | 26.2 |
| cbc0d0c, without the further origins | 48.1 | 369 | 14 | 40 | 24.4 |
| 9f91996, on another such machine | 77.3 | 582 | 19 | 6,399 | 26.5 |
| there, and a late router [waits for no more input](011-slow-start-in-standard-bgp.md) | 68.2 | 524 | 16 | 202 | 26.2 |

Whether that machine was slower, or a commit between the two, is not known.

Then 500 daemons on 4 cores, whose 28 others were compiling and testing. That moved one build by up to 1.4 times, so each part's own functions say more than the total.

| build, each including the last | processor s | million UPDATEs | in the functions concerned |
| --- | --- | --- | --- |
| 9432fff | 379 | 14.8 | |
| ranks, loads in groups, and part 2 | 293 | 14.7 | finding twins and homes, with their loads, 78 to 31 s; naming 14 to 0 s |
| homes as links, and part 3 | 297; 236 | 5.8; 5.3 | adding homes 14 to 1.4 s |
| ranks within four blocks, and part 4 | 276 | 4.9 | the search 5 to 2 s; merging rows 5.7 to 2.7 s; the smaller ranks gained nothing that showed |

The run of 236 s, under a profiler that took call graphs, lost one healthy session to its hold timer.

## Still open

- No function has over 8% now. Each twin still has a row, and is visited by itself. `Outbox::schedule` visits all of a catalog's twins for each reply to its name, which with the gathering that follows is 5%.
- With the fix of bug 45, 250 daemons on two cores that compilers shared took 160 processor seconds, where promise 3 allows 120, and the start took 86 s. Of all samples, making twins had about a fifth (the loads for
  them 7%), the kernel 15%, and marking and gathering the rows that wait for a name 6%. No one part is large enough to close the gap, and none was changed.
- Where the labels differ and one has a tail, the route is still spelled out and travels in UPDATEs, since offers are ranked without their tails.

## Failed attempts

- Late routers let announcements wait for up to 4 s, so that more would collapse: 104 s.
- Huge pages for the heap: 348 processor seconds for 293, with 44 spent on clearing them.
