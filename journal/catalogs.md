# Catalogs

## The problem

With [route groups](route-groups.md) every stage ran once for each of 20,000 rows where there were 400 origins, and every session defined its groups anew.
With a tiny table the same daemon repaired in a sixth to a twelfth of the processor time.

**Shipped:** [catalogs](../docs/catalogs.md). An origin lists its prefixes once; offers, decisions and messages are sets of entries.
[Twins](catalogs-twins.md), [the cold start](catalogs-cold-start.md) and [the real table](catalogs-real-table.md) have entries of their own.

## The steps

600 daemons in 400 members on 8 cores, the realistic table, `--reset --brief --seed 77`. Processor seconds until clean; such machines vary by 15%.

| | cold start | carrier | member with 10% | partition | heal | MiB a daemon |
| --- | --- | --- | --- | --- | --- | --- |
| 5153fae | 177 to 236 | 5.2 to 6.0 | 4.5 to 5.1 | 30 to 33 | 79 to 104 | 19.4 |
| catalogs, with twins decided in contests between sets, at each read | 197 | 6.6 | 6.4 | 73 | 63 | |
| the same, decided once a turn, with loads started early | 215 | 8.4 to 9.4 | 6.5 to 6.9 | 41 | 45 | 19.5 |
| twins in ordinary rows, side by side in annexes | 191 to 194 | 4.8 to 6.4 | 4.0 to 4.8 | 40 to 42 | 55 to 60 | 19.2 |
| with [asking](asking.md) | 159 to 217 | 4.6 to 5.8 | 4.5 to 5.0 | 45 to 54 | 57 to 75 | 19.2 |
| 6ad3b2b, with the work on twins and the cold start (2 runs) | 137, 162 | 3.6, 4.2 | 3.1, 3.5 | 32, 33 | 48, 53 | 17.4 |
| 5153fae, right after those on the same machines | 206, 224 | 4.9, 5.2 | 3.9, 4.7 | 36, 38 | 110, 110 | 19.4 |
| for comparison: contests, on a table without second origins | 116 | 1.2 | 0.42 | 6.5 | 15 | 17.3 |
| for comparison: the prototype, which has no policy, MED or loose prefixes | 49 | 1.5 | 0.93 | 5.6 | 8.3 | |

## The choices

- **Bundles are rows.** Entries with one route and one delivery state have a row in a page of their own, so holds, deadlines, worklists and the output rule are written once.
- **Whatever does not fit a set is spilled** into an ordinary row: twins, routes without the entry's label, a source's 65th offer. So sets never need MED between
  catalogs, and the worst case is the old cost. Nothing moves back.
- **An offer bears its catalog's name.** That decides under which name a twin leaves, and to whom a catalog may be shown.
- **A route server speaks no private protocol.** Its clients each have their own choice, for which sets would have needed a second logic.

## Wrong guesses

- **"Two per cent of the prefixes cost two per cent."** The 18,000 twins are about as many rows as the whole table had before, so they were nearly all of the cost.
- **"Rows will be three times cheaper than contests."** They were about equal. Both wait for memory: a daemon has 23 turns in a repair, each with cold caches.
- **"Name a catalog only if the neighbor may have all the offers of its source."** A twin often comes by another path than its catalog, at times through that neighbor.
  Then the whole catalog was spelled out, to it and to all behind it. A chain's cold start sent 27 to 42 million messages, against 2.7 million after the fix, and
  1,000 daemons on small machines broke promises 2 and 3. The tiered shape hid it.
- **"A customer's route may go by any name that the neighbor knows."** An internal neighbor then took a provider's catalog for a customer's, and showed it upwards. The history check found it.

## Not built

Origins do not cut their catalogs again after churn, and spilled entries stay spilled, so [the gains do not last](catalogs-lasting.md).
A filter that reads communities is judged for each label, and such a neighbor gets UPDATEs.
