# Answering operators and collectors

## The problem

A full listing is about 100 MB of JSON, a reader may stop reading at any moment, and the daemon has
one thread. A watcher or a BMP collector must hear of every change, at whatever pace it reads. And on
an exchange, 2,400 daemons answer the same question at once, so what an answer leaves behind in
memory is paid 2,400 times.

## Listings

| option | why not |
| --- | --- |
| build the answer, then send it | memory for the whole answer, for each client |
| fork, and let the child list a frozen table | a true snapshot, but a stalled client pins a second table as pages are copied |
| **a page cursor, pulled when the socket has room** | no snapshot |

Only the last was built; the others were turned down by argument. All but the prefix is formatted
once for a row of the table.

Daemon CPU for 900,000 routes, six to an attribute set, as the mean of five runs. The machine was
heavily loaded, so differences under a third are noise.

| | table | JSON | `--within` a /20 |
| --- | --- | --- | --- |
| addresses through fmt | 95 ms | 80 ms | 26 ms |
| addresses written in place | 63 ms | 76 ms | 28 ms |
| and prefixes masked as two words | 48 ms | 71 ms | 8 ms |

The guess was that fmt was nearly all of it. Once it was gone, the profile showed the constructor of
`Prefix`, which cleared bytes one by one. A single `show route` costs the daemon 0.2 ms; the rest of
its time is starting a process.

With 64 KiB slices in a string that grew by doubling, a dump left 128 KiB in the heap for good. With
32 KiB slices and one allocation, it leaves 36 KiB.

## Watchers and collectors

A queue of messages must be either unbounded or lossy. Instead a reader is owed one bit for each
changed prefix, and messages are built from the table when it has room. Three complete versions of a
900,000-route table, three runs each:

| reader | daemon CPU, s | anonymous memory, MiB |
| --- | --- | --- |
| none | 0.26 to 0.37 | 23.1 |
| a collector that reads | 0.35 to 0.46 | 23.7 to 23.8 |
| a collector that never reads | 0.25 to 0.36 | 23.7 |
| a watcher that never reads | 0.25 to 0.40 | 23.7 |

The price is that BMP carries routes encoded again, and not the neighbor's own bytes. A withdrawn
prefix must also keep its id until the reader has been told, so a reader that holds two million of
them is dropped.

## Plans

A second router fed from the first would double the memory. A separate model of policy would drift
from the real one. So a plan copies one row at a time into a scratch table, and runs the real import,
decision and export code on it. On two feeds of 900,000 routes it took 67 to 131 ms (medians of five). A test compares
36 random plans with what the reloads then did; it caught each of three faults planted in the forecast.
