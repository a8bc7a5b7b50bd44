# Towards one output path

**Problem.** Ordinary neighbors, a route server's clients and ADD-PATH each had their own output, so one bug was mended up to three times.
The aim was one path, smaller than at e0211dd8. **That was missed.** What makes the bytes is now shared, but the records, deadlines and queues are not.

| `core/output` and `core/add_path` | e0211dd8 | before | now |
| --- | --- | --- | --- |
| lines, with their READMEs | 11,746 | 14,933 | 14,737 |
| named durations (`constexpr Duration`) | 29 | 34 | 34 |
| indexes of export rules | 1 | 2 | 1 |
| writers of UPDATEs | 3 | 3 | 1 |
| places that narrow prefixes by a filter's class | 4 | 4 | 1 |
| records of what is held | 3 | 3 | 3 |
| rotas for slow readers; guards for swaps | 2; 2 | 2; 2 | 2; 2 |

## What changed

1. **One index of rules.** `ClientRules` is gone, with the screens' bits and eras in `ClientForms`. `SharedRules` sorts clients too, so their tags are written over one encoding, which ends [bug 282](bugs/282-export-walks-add-up.md).
   A form has the tags of its lot's first member. So an upgrade's digests and the test for repeats still go by kind, and a reload uses `ExportComparison`.
2. **One writer.** `ClientWriter` and `PathWriter` are gone. `UpdateWriter` keeps eight open routes for whoever encodes them. A `Party` no longer copies bytes, and clients' withdrawals go into the shared round.
3. **Borrowed cells.** A member that falls behind its group points at the model's cells until one of them changes. A withdrawal changes only a mask, and a replacement makes one copy for all who stalled, which a stalled member pays for.

## Figures

The router and its neighbors had two cores each, on a host with a load average of 100 to 570. One build varies by 30% from run to run, so only large differences count.
The two versions took turns. Cells are seconds / peak MiB from `python3 -m large` with the real table, and a comma separates runs.

| load | before | after | the step |
| --- | --- | --- | --- |
| `server --feeds 1000 --rules tag` | 57.2 / 141 | 4.0 / 119, and 4.0 to 4.2 / 121 to 129 in three earlier runs | 1 |
| `server --feeds 500 --rules filter` | 2.2 / 84, 1.8 / 88 | 1.6 / 93, 1.8 / 89 | |
| its `export` reload | 5.3, 5.6 | 1.2, 1.3 | 1 |
| the same with `--rules prefix`: load; reload | 3.3; 5.9 | 2.6; 2.1 | 1 |
| `server --feeds 500` | 2.1 / 80, 1.9 / 91 | 1.8 / 85, 1.6 / 89 | |
| its `drop` | 0.28 / 106, 0.24 / 115 | 0.19 / 84, 0.21 / 89 | 2 |
| `server --feeds 1000 --add-path --share 0.4` | 2.4 / 76 | 2.5 / 64 | 2 and 3 |
| `reflector --clients 100 --add-path --share 0.4` | 3.9 / 64 | 4.0 / 63 | |
| `reflector --clients 1000 --share 0.15` | 1.8 / 53 | 1.7 / 46 | |
| `transit --clients 500 --share 0.2 --rules filter` | 1.5 / 48, 1.3 / 49 | 1.2 / 48, 1.4 / 55 | |
| the same with `--rules tag` | 1.6 / 46, 1.5 / 49 | 1.2 / 42, 1.5 / 48 | |
| `python3 -m exchange route-server --members 400 --export path`: load; 50 return | 4.4 / 369; 1.7 | 3.8 / 369; 1.1 | |

## Wrong guesses

- **A menu can simply ask `SharedRules`.** That reads the offer for each bank, and the return of 50 members took up to twice as long.
- **It is enough to skip that if all rules are about paths.** The Internet baseline gives every member rules about prefixes, so an exchange never got that short cut.
  A menu now notes its maker's *broad* rules. It serves all who have the same ones, unless a rule of theirs seeks an AS of the path.
- **Clients can follow the rule of eight sharers.** Members that return are one or two in a bank, and their writes then fell to the routing thread. Clients always share.

## Deletions that were tried

| without | outcome |
| --- | --- |
| `Party` | 100 reflector clients that call over 3 s took 11.0 s in place of 4.1. It stays |
| a group's patience for members that are still reading | Ten pairs of runs showed no difference in time. The reflector's peak was 1 to 5 MiB higher in all four of its pairs. It stays, but is the cheapest to delete: two durations and about 40 lines |

## What stands in the way

These are argued from the code and from earlier figures, and were not built.

- **Clients cannot use the ordinary encoder.** Forms and menus, with riders, took a load [from 14.7 s to 4.4](sharing-work-among-clients.md), since each of 32 banks would otherwise read and encode every offer.
  The cache would have to serve ordinary recipients too, and they encode labels in place.
- **Clients cannot join ADD-PATH's groups.** Those keep queues by prefix for each member that is behind, and a late caller has no menus. A client's record is 4 bytes for a row and bank, and may be forgotten near a memory limit.
- **ADD-PATH cannot use rows and banks.** It would choose and encode once for each bank, where a group does so once for all. Its record must be exact, since a withdrawal names a cell, and an upgrade's state has a digest for each.
- **The three deadlines answer different questions.** `Waits` times the installed route. A client may lose a route that was never installed, and a path may have a stand-in.
  One record of the offer that each recipient holds would join them, and must come before one rota or one guard for swaps.
- **Most durations are not duplicates.** They belong to holds, questions, giving way, ghosts and waves, and tests require each of those. Fewer would mean less behavior.

So the next step is one encoding and one choice for all banks, for ordinary recipients. [The six steps](path-groups.md#the-remaining-steps-to-one-output-path) can then follow without making a load slower.
