# The cold start with catalogs

With catalogs, 600 daemons still took 192 CPU s to start, where the prototype took 49, and each had 19.2 MiB against a target of 15.
They now take a quarter less and have 17.4 MiB. **Both targets are missed.**

The mesh has 600 routers in 400 members, the realistic table and `--seed 77`, on a virtual machine with 8 cores.

## The machine matters more than the build

The first build took from 111 to 194 CPU s. The hypervisor takes free memory back, and the first touch of a page then costs up to 4.5 ns a byte.
That shows as the kernel's `post_alloc_hook`: 46 s on fresh memory, 16 s straight after another run, and almost nothing on a machine that is always busy.
User time varies too, by 1.6 times with the host's load. So only runs in turn compare, and the prototype's 49 s, from another machine, compares with none of them.

| in turn | CPU s until clean | of that, in the daemon's own code | in `post_alloc_hook` | MiB |
| --- | --- | --- | --- | --- |
| 0.2.0 | 198, 239 | 122, 149 | 27, 30 | 19.4 |
| catalogs at first | 183, 162 | 110, 100 | 30, 25 | 19.1 |
| **now** | 145, 135, 129, 123 | 82, 76, 74, 74 | 22, 21, 19, 16 | 17.4 |
| at a quiet time: at first; without the last two changes below | 111; 89 | 70; 55 | 16; 10 | |

"Now" also has the denser state of twins, which took about 5 s out of output's scheduling and gathering.

## What each change gained

Times are samples in the functions concerned.

| change | before | after |
| --- | --- | --- |
| A block's 64 buckets are prefetched in one burst. Entries whose bucket is full or has their tag wait for a second pass, which prefetches keys | 22 to 24 s | 10.5 to 11.5 s |
| A block's labels are copied whole | 2.7 s | under 1 s |
| Arrays by page are mappings that grow in place, and a blank `RoutePage` is zeros that nobody writes. It needs the pages of twins and bundles to lie in runs | 19.1 MiB | 17.9 MiB |
| One allocation for all of a catalog's keys and labels | 17.9 MiB; 80,000 calls of `malloc` | 17.4 MiB; 50,000 |
| The index grows when names arrive, and reads keys in bursts as it does | 4.9 to 5.4 s | 3.7 to 4.9 s |
| A new twin's offers are prefetched (300 daemons) | 0.4 to 0.6 s | 0.2 to 0.3 s |

Growing ahead gains little, since names arrive only just before their bodies: two shards in five grew early.
One router's *transfer*, *border*, *independent* and *small* stayed within noise in time, and peak memory did not rise. That was measured before the last two changes.

## What failed

- **Hashing and prefetching one entry for each that is inserted** took 5.1 to 7.5 s for 300 daemons, where bursts took 3.1 to 3.9. The profile
  stalls on the prefetch itself. It probably waits for the TLB, and a long loop leaves room for few such waits at once.
- **Huge pages** saved 2 s of inserting for 300 daemons, and cost 24 s of clearing, on a machine that had small pages to recycle. They also cost 2 MiB.
- **Comparing labels by their first community** to spare a wrong guess of a branch gained nothing.

## The floor

Estimates are from the cost of primitives, for 900,000 entries and about 7 MB of bodies. "Now" is the last run above.

| CPU s | floor | now |
| --- | --- | --- |
| sessions, messages and timers: version 0.2.0 with one prefix for each catalog; the bodies' TCP | 13 | about 25, in the kernel |
| first touch of memory: recycled; fresh | 10; 38 | 16 to 38 |
| the index: one cold line for each entry | 9 | 12, and 2 for copying and hashing |
| SHA-256 | 3 | 3 |
| reading, copying and writing bodies | 4 | 7 |
| 18,000 twins and their routes, and all else | 10 to 16, as in the prototype | about 58 |

Nothing in the last row is above 3 s. It is mostly the making of twins and the passing of their routes, each of which waits for memory:
at first, a table without them started in 116 s against 192.

| MiB a daemon, about | |
| --- | --- |
| keys and labels | 6.8 |
| the index | 5.0 |
| twins: rows, homes, and copies of keys and labels | 1.5 |
| catalogs, their sets and offers | 1.6 |
| 64 bytes for each page | 1.0 |
| the empty daemon, buffers and free space | 1.5 |

The prototype's index has three bytes an entry and is sized in advance, which would save 1.9 MiB. It was not built, because plain feeds share the index:
each lookup would search a page of keys, and with nine million prefixes a tag would have 6 bits, so that a fifth of all new prefixes would read another's page.

## The last resort

Cold starts had up to 14 withdrawals of last resort. A neighbor held a twin's route under one catalog, the route was lost, and its replacement waited for another
catalog, behind seconds of other bodies. Such a replacement now goes in an UPDATE at its deadline. A test plays that case, and five cold starts since have had none;
but some before had none either. The route then travels without the catalog's name until it next changes.
