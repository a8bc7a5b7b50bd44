# A slow reader's few dead routes waited behind many in the same lane

**Found by:** a model testing the fix of [bug 520](520-dead-routes-wait-behind-beaten-ones.md).

**How it showed:** A source withdrew 100,000 routes that had backups, and 2 s later 100 more. A reader of 40 kB/s kept those past the deadline.
With ADD-PATH, a ninth source's 50 routes waited behind the backlog of the source whose lane it shared.

**Cause:** A lane was served in the order of arrival.

**Fix:** The routes that die in one lane and one turn are a *batch*, and a lane's batches take turns (`batches.hpp`). Two batches are joined unless one is eight times the other.
So a lane has at most a handful, and seven eighths of its routes lie in one, where they share messages. Sources that share a lane are told apart in the same way.

## Why not the earliest deadline first

None of these was built. They follow from the test's own numbers.

- The earliest deadline first is best only if all deadlines can be met. The backlog is about 1.5 MB, which takes 37 s, and its deadline is the earlier one. So that order is the one that failed.
- Under overload, most deadlines are met by serving the smallest jobs first. Alone that would starve a large job, so the batches take turns.
- Sizes cannot replace the lanes by source. One source's steady trickle would be joined with another's few routes, and carry them into the backlog.
- Withdrawing the whole backlog first takes 10 s here, and longer than the deadline with 150,000 routes. It would also take working backups from the reader.

The ratio is no measure of load or time. Any value above 1 gives the same kind of bound.

**Test:** `test_a_loss_passes_its_own_sources_earlier_losses` and `test_ninth_source_waits`, which were marked as failing.

**Cost:** For slow readers, a further lane in each turn that has bad news, and up to a seventh more messages. Neither was measured.

**A fault of the first version:** A model testing it found that 20,000 earlier losses were absorbed by 100,000 later ones, and lost their place. The earlier batch's worklist now goes on, and a batch that is larger than all before it always joins the largest.
`test_early_losses_keep_their_place_before_a_later_backlog` has its script.

**Left:** Routes that die in the same turn and lane as very many others go with those, as fast as the neighbor reads.
