# Export walks for neighbors with rules of their own took minutes

**Found by:** two models, one testing under stress and one testing whole meshes.

**How it showed:** With 900,000 routes, one new RPKI record took 71 s to reach 600 clients that each had a rule of their own. Six took 131 s with 200 clients, and eight took 176 s with 39 customers.

**Cause:** Each distinct profile and each change had an `ExportRevision` of the whole table, and they ran one after another, in fixed slices.

**Fix:**
- An `ExportSurvey` first finds the prefixes that a change may affect, and revisions look only at those. For new records it compares validity. For an edit it runs a *telltale* filter, made of the
  conditions of the edited rules and the differences of changed lists. Neither depends on the rules that stayed, so all neighbors with the same edit share one survey.
- `RoaFeed` builds no further table while export is still applying the last, so records cannot queue walks.
- Revisions' slices grow with input and lag, and several short ones fit in a turn.

The first two cases take 0.2 s and 0.1 s.

**Tests:** `test_export_walks_add_up.py` and `test_roa_changes_queue_export_walks.py` in `tests/system/stress`; the unit tests `ExportChange` and `RuleChanges`.

**Cost:** A survey takes 8 bytes a page while it lasts, and is one more pass if the change does affect every route. A second change of records waits for the first one's export walks, on import too.

**What remains:** A change with no survey still takes a whole walk for each distinct profile: one that is not of rules or records, or an edited rule without a condition that can be tested
apart from the rules before it. Edits that all differ have a survey each, and at a route server such a survey leaves rows with over two offers to the revision.

**Not done:** Merging a neighbor's queued walks into one from the first profile to the last would miss a route that was sent under a profile in between.

**At a route server** a bank's old and new rules now [run together](../sharing-work-among-clients.md). A different edit for each of 1,000 members, with 450,000 prefixes, took 9.3 s.

## One edit for 1,500 clients took 96 s

**Found by** a model testing the deadlines. Each client rejected a community of its own, and a reload gave them all `drop_attributes`.

**Cause.** After any rule that changed communities or dropped attributes, a screen no longer tested communities. Every route then passed each client's screen, so no two clients shared an encoding. Next hops were never screened.

**Fix.** A screen leaves out a condition only if an earlier rule could satisfy that very condition (`EarlierChanges`). Reloads find affected routes by the same test. Next hops are screened too.
A variant with a prefix of its own for each client took over 150 s for its first table, at one look-up for each client and prefix. A bank now first looks a prefix up in the union of its lists of up to 256 entries. Longer lists are left out, since the union is built again at each arrival.

**Tests.** `tests/system/deadlines/test_one_export_edit_takes_minutes.py`, and `Screens.StillTestACommunityAfterARuleThatCannotAddIt`.

**Open at that time.** Rules that differ for each client and apply to every route, such as one that adds a community with its number, need an encoding for each client and path. For 1,500 clients and 150,000 paths those are 225 million, and the first table takes over 150 s (the marked case `own_bytes`).
Ordinary neighbors [now share that work](../shared-encodings.md), and [so do a route server's clients](../one-output-path.md). That case takes under 30 s, and is no longer marked.

**An attempt that failed.** With a tenth of that table, the routing thread took 13.9 and 14.4 s, where promise 3 needs 6. A fifth of it went to `ClientRules::divide`, which scanned every lot, and to searching the cache for forms that no other client shares.
With both removed it took 10.9 and 12.9 s, on a busy host, so the change was not kept. The rest of the profile is flat, with copying at 14% and nothing else over 5%.
The full table is 21 GB of UPDATEs, which leaves 270 ns for each. That would need encoded attributes edited in place, or more threads, and neither was built.
