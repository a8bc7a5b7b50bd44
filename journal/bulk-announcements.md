# Announcing a file of prefixes

## The problem

Injecting 100,000 routes took 13.7 s, with a connection and a log line for each. The target was 100,000 a second, and that a bad line changes nothing.

## The design

- **The bytes follow the request.** The daemon may not be able to open the caller's path, and standard input has none. As JSON
  words, a million prefixes would pass the 4 MiB limit and be parsed in one step. The daemon reads the bytes only once a command has
  taken them, so a client of the read-only socket cannot make it hold 64 MiB.
- **Check all, then apply, both in slices on the routing thread.** The checks read the table, so a thread would not have spared them.
  If the client hangs up while its file is being applied, the connection stays until the answer has ended, and its output is dropped.
  At first a destructor applied the rest at once, which stalled routing for that long. A list of orphaned answers with a timer
  of its own was considered, but a closed socket is always ready, so it already gets one turn in each round.
- **The table sets the pace.** The next 4,096 prefixes go in only when the last are in the table, so a lone `announce` does not queue behind a million.
- **Lines with the same communities share one route.** Each announcement used to hold its own `Attributes`.
- Leases expire 4,096 to a turn and to a line of the log. Before, a file's lease would have ended in one stall, with a line for each prefix.

## Measured

One run each, on three cores of a machine that was busy compiling. Seconds until a Kestrel neighbor had every route, and the slowest `show summary` meanwhile.

| prefixes | announce | withdraw | slowest answer |
| --- | --- | --- | --- |
| 10 | 0.008 | 0.005 | 5 ms |
| 100,000 | 0.12 | 0.15 | 8 ms |
| 1,000,000, which took 152 MiB | 1.3 | 1.9 | 20 ms |
| the same with a lease | 1.6 | 2.3 | 16 ms |
| shuffled, with 1,000 sets of communities | 4.2 | **10.4** | 103 ms |
| that again, after the fix | 3.6 | 6.7 | 90 ms |
| each with a community of its own, before the fix | 4.5 | 6.3 | 188 ms |

The check that a prefix does not follow the host searched the large tree of announcements first, and in a shuffled file
each search missed the cache. It now looks among the host's few routes first.

Prefixes are applied in address order, so interleaved communities cost an UPDATE for each prefix. Grouping them was not tried.
A lasting list of that size is better in `originate_file`.
