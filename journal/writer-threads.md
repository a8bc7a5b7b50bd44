# Writer threads for all recipients

**Problem.** With [shared encodings](shared-encodings.md), a router with 500 customers still took 10.6 s to load four tables and 4.5 s to fail over.
Half of that was the kernel's TCP on the routing thread, and an eighth was copying each message for each recipient.

## The design

A route server already stored each message once for a round, and let other threads pick out each client's share. That store is now `SharedRound`, and serves all recipients.
It also notes where our next hop and the tags are. The thread that writes to a socket makes that recipient's copy in a buffer that stays in its cache.

- The routing thread fills the next bank while the threads write the last one. All join at the end of the round, so nothing else in the daemon sees a second thread.
- A message is shared if it is for eight recipients. A Kestrel that takes catalogs counts only for 8 KB of UPDATEs, so the mesh keeps its old path and starts no thread.
- Threads start once four jobs of eight recipients wait. A job never waits for a socket, so a stalled recipient delays nobody.
- The stand-in for keepalives does not cover a thread that sleeps. It now does while that thread waits for its writers, since one of those may be starved.

| option | why not |
| --- | --- |
| Copy on the routing thread, and only write on the others | The first trial did that. It leaves an eighth of the work, and needs a buffer for every recipient in flight. |
| Leave holes in each recipient's buffer, which the writers fill | Not built. It keeps the order without further code, but reserves 64 KB for each recipient, and huge pages would make that resident. |
| Let jobs outlast the round | Not built. Every reader of a connection would need a lock, and replay would depend on timing. |
| A library's pool | The pool is 60 lines, and must add no thread when memory is short, and work without any. A library would need as much around it. |

## What each change gained

The router had three cores and its neighbors two, on a virtual AMD EPYC whose other cores were overloaded. One build varied by 40% from run to run, so only the gigabytes are exact.
Cells are single runs of `python3 -m large`: seconds, the routing thread's seconds, and gigabytes sent.

| | `transit --clients 500 --rules filter` | its drop | `reflector --clients 1000` | its drop |
| --- | --- | --- | --- | --- |
| 3a5d69de | 9.9, 9.8, 12.8 | 4.6, 4.5, 4.6 | not run | not run |
| shared rounds | 7.0, 6.5, 15.1 | 2.1, 2.0, 4.7 | 10.0, 9.3, 31.5 | 3.2, 3.0, 11.0 |
| and each bank's rows loaded ahead | 3.9, 3.8, 13.0 | 1.8, 1.7, 4.6 | 7.4, 7.3, 31.2 | 2.1, 2.1, 11.0 |
| and fewer new routes during input | 5.2, 5.0, 11.0 | 2.4, 2.2, 4.6 | 9.7, 9.6, 24.6 | 2.9, 2.8, 11.0 |
| the same in a quieter minute | | | 6.7, 6.6, 23.0 | 2.3, 2.2, 11.0 |

With all of the machine's cores busy, tags in IPv6 with own next hops took 8.1 and 2.4 s. Prefix rules took 7.0 and 2.6 s, and community rules 6.9 and 4.7 s.
The 99th percentile of unrelated changes was 0.04 to 0.09 s in all runs but one, which had 0.15.

**Fewer new routes during input.** The reflector's table is 20 GB for all clients, but a load sent 31. Each turn read 256 KB and sent a round of 58 MB, most of which a later feed replaced.
While a turn reads 32 KB or more, new routes now get 32 bytes of shared output for each byte read, and at least one turn in eight. Withdrawals, replacements and lone changes do not wait.

## On a quiet machine

Commit fd5c88c5 ran each load three times with the real table, on a virtual AMD EPYC of 32 cores. The router had eight cores and its neighbors eight more, while another of these loads ran on the other sixteen.
Every run passed the benchmark's checks. Cells are medians and ranges. The figures for e0211dd8 come from the earlier study, and were not measured in turn with these.

| load | e0211dd8, s | target, s | seconds | routing thread, s | peak MiB | 99% of unrelated changes, s |
| --- | --- | --- | --- | --- | --- | --- |
| `transit --clients 500 --rules filter` | 56 to 78 | 5 | 4.48 (4.11–4.81) | 4.0 | 177 | 0.027 (0.019–0.034) |
| its `drop` | 47 | 3 | 1.98 (1.63–2.14) | 1.8 | 191 | 0.026 (0.020–0.035) |
| its `export` | 136 | 3 | **3.03** (2.91–3.09) | 3.0 | 201 | 0.052 (0.040–0.053) |
| `transit --clients 500 --rules tag` | 76 | 6 | 4.70 (4.68–5.01) | 4.3 | 150 | 0.024 (0.022–0.025) |
| its `drop` | 33 | 2.5 | 1.74 (1.60–1.82) | 1.6 | 153 | 0.024 (0.016–0.042) |
| `reflector --clients 1000` | 42 | 5 | **6.89** (6.53–6.94) | 6.5 | 219 | 0.031 (0.031–0.034) |
| its `drop` | 14 to 21 | 2.5 | 2.42 (2.40–**2.84**) | 2.3 | 217 | **0.17** (0.11–0.24) |

Bold cells miss their target, which is 0.1 s for unrelated changes. The routing thread is busy for at least 89% of every step, so more writers would not help.

## An unrelated change during a loss

[Bug 1018](bugs/1018-a-lost-table-delays-a-withdrawal.md) had two causes left, which a log of each turn showed.

1. Sorting a worklist of 750,000 rows took 24 to 28 ms in one turn. It now goes in steps. Only the lanes of withdrawals and replacements do that, since a slow reader's other lanes would lose their rounds to lesser news meanwhile.
   A router with more than two banks still sorts at once, or every bank would hold 16 bytes a row at the same time.
2. A change waited for the turn under way, and then for the next turn's slice and round. It now gets a short turn of its own, though never two in a row.

The same log showed that the housekeeper merged rows in the middle of a failover, which took 0.15 s of 0.85. It now waits up to a second for a repair that can go on.
The border's failover went from 0.63, 0.69 and 0.91 s to 0.64, 0.56 and 0.65, in turn on two cores.

## Wrong guesses

- Giving output fewer steps for each byte read changed nothing. A turn's first round was larger than its whole share already.
- In the border's failover the router does three times the least work, since customers whose sockets fill leave the party and are encoded again. Polling after every round did not help: 0.62, 0.69 and 0.69 s. The neighbors need 0.8 s of CPU time for that step, so their sockets stay full.
- The housekeeper first waited for any pending repair. A stalled reader then put off every merge, and got more records when it read again.

## What stands in the way

The routing thread still marks, judges and encodes each row once for each bank of 64 recipients. That takes about 0.13 s a bank for a failover, and its profile is flat, with cache misses on top.
The next step would be one encoding for all banks that are at the same place in a worklist. Gathering a worklist is still one step.

A route server's clients keep their buffers and get their new routes at once, as before. Treating them like other recipients raised that server's peak from 76 MiB to 84, and gained no time.
