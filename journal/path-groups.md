# Groups of ADD-PATH recipients

**Problem.** Each ADD-PATH recipient had its own queues and its own record of held paths, and recipients shared an encoding only within a bank of 64.
A reflector with 200 clients took 58 to 86 s and 5 GiB, and a new prefix waited 26 s in the median. Up to half of the time went into marking each client's queues.

## The design

A group has one sender for a made-up recipient, its *model*. For each prefix, a member either follows the model or is *apart*, and then its own sender serves it as before.
A member goes apart before the model is sent something that the member may not be due, or has no room for. It follows again when it is owed nothing and holds the same cells.
So one mechanism covers a member's own routes, its filters, a full socket, a late call and a refresh. The model's profile decides only how much is shared.

| option | why not |
| --- | --- |
| One sender for each bank, with masks as in the ordinary path | On paper: 2,000 clients would still choose and encode 32 times. |
| A queue for each member, and shared pages of cells | On paper: marking stays, and the queues alone take over 200 MB for 2,000 clients. |
| A log of rounds, which slow members read later | On paper: they would get old state, and a loss would wait behind the log. |
| A model without rules | A policy that all members have would set all of them apart. The model has the majority's rules. |

- **Rules.** `SharedRules` says which screens an offer passes for each member, and a member follows if they are the model's. Recipients whose rules for every route differ are in different groups.
- **Next hops.** A member's digests are made with the model's next hop, and its own is written over its copy. So a new next hop needs a resend, as for ordinary recipients.
- **Full sockets.** A round goes when any member has room. It waits 0.25 ms for each member that was still reading, and at most 50 ms, which is our estimate of what making it up would cost. Its gain was not measured apart.
- **Lone changes** have a hint in each queue. A first version served all lone changes before the losses, and a burst of lone additions then delayed a lost path.
- **An upgrade** saves the model's paths once. A state of 0.4.0 has each recipient's, and those that are equal become shared when it is loaded.

## Figures

The router and the neighbors had two cores each, on a host with a load average of 100 to 200 unless a row says otherwise. Each figure is one run of `python3 -m large FOLDER ... --add-path` with the real table.
A cell has seconds, peak MiB, and the 99th percentile of unrelated changes.

| load | e0211dd8 | with groups |
| --- | --- | --- |
| `reflector --clients 200` | 58 / 5,070 / 49 | 10.2, 10.8, 11.3 / 128 / 0.07 |
| the same, while the host was quieter | | 6.5, 8.3 / 127 / 0.07 |
| its `drop` | | 3.2, 3.9 / 141 / 0.08 |
| `server --feeds 2000` | 94 / 11,915 / 87, on another day | 9.3, 9.7, 9.9 / 162 / 0.25 |
| `server --feeds 500` | 16.1 / 3,004 / 13 | 4.1 / 119 / 0.18 |
| `server --feeds 1000 --rules filter` | | 12.0 / 227 / 0.25 |
| `reflector --clients 200 --ipv6` | | 12.1 / 140 / 0.07 |
| `reflector --clients 200 --rules filter --own-address` | | 17.6 / 239 / 0.08 |
| its `export` reload | | 5.2 / 291 / 4.8 |
| `transit --clients 200 --own-address` | | 8.9 / 108 / 0.09 |
| `reflector --clients 200 --share 0.3 --rules prefix`; `community` | | 4.1 / 59 / 0.06; 10.2 / 330 / 0.09 |
| `reflector --clients 1` | 4.3 / 119 / 0.07 | 5.6 / 123 / 0.05 |
| `reflector --clients 50 --share 0.05 --rules tag` | 2.4 / 87 / 1.6, at 3a5d69de | 2.8 / 95 / 0.19, as groups of one |

The reflector sends 16.6 GB and the server 27.8 GB, so two cores spend most of the time in TCP. In one run of the server that took 14.3 s, 386 rounds took 1.2 s to make and 9.1 s to write.
Those rounds ended at their limit of effort with about 35 KB, and each cost 2,000 writes. The limit now grows with the group. With that, and with `ClientOutbox` no longer following banks whose clients are all set aside, 10.7 to 14.3 s became 9.3 to 9.9.

### On a quiet machine

Commit fd5c88c5 ran each load three times, with eight cores for the router and eight for its neighbors, on [the machine of the writer threads' figures](writer-threads.md#on-a-quiet-machine).
Cells are medians and ranges. The old daemon was not run again, since it takes over a minute for each load.

| load | target | seconds | routing thread, s | peak MiB | 99% of unrelated changes, s |
| --- | --- | --- | --- | --- | --- |
| `reflector --clients 200` | 6 s, 300 MiB | **6.70** (6.67–7.05) | 6.5 | 129 (128–129) | 0.040 (0.039–0.044) |
| `server --feeds 2000` | 7 s, 400 MiB | 5.84 (5.79–6.22) | 5.8 | 164 (164–169) | **0.18** (0.17–0.18) |

Bold cells miss their target, which is 0.1 s for unrelated changes. With eight cores the routing thread is the limit, as it is busy for at least 97% of both loads.

## What is still slow

- At the server, a round takes 25 to 50 ms on two cores, and a turn with much input has several. So unrelated changes miss 0.1 s.
- A reload of export rules closes the whole group's `SwapGate` until every held prefix has been looked at, and new prefixes wait that long.
- A recipient with a tag of its own shares nothing.
- A group of one is slower than no group, so it is founded only when a second member calls ([bug 1080](bugs/1080-a-group-of-one-is-slower.md)). A group that shrinks to one stays a group.
- A member that lags copies the model's cells, so a withdrawal can need memory. With 12 slow clients, 200,000 routes and 6 MiB left before the margin, the loss of a provider that had overfilled the table closed 10 clients. Without groups it closed one, but all 12 records were then paid for in advance. To wait for such members would hold the others past promise 2.
- Members that all read slowly, each at its own pace, each encode for themselves, apart from what `Party` saves. So do late callers.
- Members that a reload makes unlike their group stay in it, apart everywhere, until they call again.

## Wrong guesses

- **A model's review can wait for the next turn.** A stalled member went apart in between, for a lost path, and took over the loss without the review. It then kept another path as the old rules had made it. The random test showed that in 4 of 480 seeds, and in none of 2,008 after the fix.
- **The benchmark knew ADD-PATH with rules.** It expected a reflector to stop at a refused path, and customers to get two paths. The daemon without groups passes the corrected model too.

## The remaining steps to one output path

Groups use the ordinary path's `Waits`, `SharedRules` and `SharedRound`. They deleted nothing, and `core/add_path` grew by about 950 lines, because the ordinary record and queues are by row and bank, and ADD-PATH's are by prefix.

1. Give `HeldPaths` offers in place of digests, and keep the old profile through a reload, as `ExportRevision` does. That deletes `DigestBasis`, and lets `UpdateWriter` write paths with their tags spliced in. `PathWriter` then goes, and tagged members join one group.
2. Key the model's record by row, as `ClientSources` is. A route server's client is a recipient with one cell, so `ClientSources`, `ClientRoutes`, `ClientMenus`, `ClientForms`, `ClientWriter` and `ClientOutbox` give way to groups whose model takes one path.
3. With rows as keys, `Lane` and `Rota` replace `PrefixRota` and `PrefixQueue`. Members that are behind become a mask of owed recipients, which replaces `Party` and serves them together.
4. Count each member's additions against its withdrawals in `Ceilings`, and delete `SwapGate`. That also lets new prefixes pass a reload, and should end bug 892.
5. Give a deadline to the death of an offer in the record. That replaces `Cohorts` and `behind_since_`, and should end bug 703.
6. An ordinary recipient is then a member with one cell that holds the installed offer. `Holdings` remains as the compact form of that case, and `SideOutput` goes.
