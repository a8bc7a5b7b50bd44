# The route server

## The problem

Each of 600 clients must get the best route that it may have, which differs between them, and the whole table must reach all of them
quickly. That is 2.7 GB for 200,000 prefixes, nearly all of it the same bytes.

## What a client holds

| option | for | against |
| --- | --- | --- |
| a table for each client | simple, and exact about MED | 120 million entries |
| a list of exceptions on each row | a change can be compared with what was held | rows are fixed cells that split and merge by comparison; the list would have to be kept through both, for every router |
| send the best route or nothing | free | hides paths |
| **work it out from the row when it is needed** | no memory beyond two bits a client | each change must tell who is affected without knowing what they held |

Only the last was built. A client is unaffected by an offer if it may have one that is *surely ahead* of it, which takes one pass over the row and no sorting.

The ranking is the decision run again without its winners. That differs from deciding among the allowed routes alone in one case: a route that the client
may not have can still beat, on MED, another of the same AS. The exact rule would let a client hold something other than an installed route that it may have, and every
offer would then concern every client.

Clients' routes rank below all others, and not by a low preference. A rule could raise that, and a route that carries no traffic would take a prefix out of the kernel.

There is no hold on loss. A server only relays what its clients say, and a client's lost session says nothing of the others' routes. This was argued, not measured.

## Speed

`kestrel-bench route-server route-server-equal route-server-filtered`, on a virtual machine with 8 AMD EPYC cores: four for the daemon and four for the clients.
Medians of 3 or 5 runs, except the second row, which ran once. FRR 10.7 took 45 s and 1,075 MiB for the first column, and 6.7 s for the second.

| | 600 clients | the biggest drops | 700 equal clients | memory, 600 | reload of every list |
| --- | --- | --- | --- | --- | --- |
| a buffer for each client, one thread | 3.2 s | 0.33 s | 4.5 s | 103 MiB | 32 s |
| a round kept once, and threads | 0.87 s | 0.37 s | 0.91 s | 45 MiB | not run |
| **and shared withdrawals, slices by who offers in a page, and pauses between rounds** | **0.69 s** | **0.14 s** | **0.77 s** | **45 MiB** | **0.39 s** |
| the same without threads | 1.8 s | 0.36 s | 2.9 s | 44 MiB | not run |
| no router: one thread writes ready bytes; four do | 0.52 s; 0.26 s | | 1.5 s; 0.57 s | | |

- The 32 s were 600 writes of a few bytes after each page. Reassessment divided its slice by the number of neighbors, as if each offered every prefix.
- The threads get jobs, and not sockets of their own. The core stays single-threaded between rounds, and the simulation runs the same jobs in line.
- At 700 clients three quarters of the processor time is the kernel's. At 600 the main thread is the limit: each of the ten banks finds, sorts and encodes the
  same rows. Doing that once for all banks could save at most 0.4 s.
- Export rules that are the same for all cost about 0.1 s. With different rules for each of 600 clients the load takes 7.6 s, all of it encoding. Rules that only
  reject could share an encoding, and do not yet. It took 13.7 s while all kinds counted towards one round's 60 KB.
- Without clients, `border` took 2.6 and 2.4 s before the selection was added and 2.5 and 2.4 s after, in 107 MiB.

## What the checks found

| by | fault |
| --- | --- |
| the simulation | a client kept the server's own route for the length of a hold, though nothing could replace it |
| the history check | clients were sent repeats when an offer that their filter refuses came or went |
| the benchmark's check, in about one reload in three | a client was marked for a withdrawal alone; a route for others then made the row look as if it had a second choice, and it got nothing. 400 simulated seeds had missed it |
