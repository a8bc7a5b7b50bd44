# Output within a memory limit

## The problem

[The budget](one-budget.md) covered what neighbors send. Output, commands and logs took their memory without asking, and the guard kept a guessed amount for them.
Bugs 408 to 413 showed that the guess was too small for some daemons, which died, and too large for others, which could not hold their tables.

## The rule

Whatever grows is one of five kinds.

| kind | how it gets memory | what is of this kind |
| --- | --- | --- |
| debt | A neighbor asks the budget, and is closed if it is refused | offers, prefixes, rows, received and held ADD-PATH paths |
| promised | It counts as in use before it is taken | 8 KB of buffer for each configured neighbor; a byte for each row and bank, and another for a bank that has yet to connect; the routes of an `announce --file`; a rollback |
| scratch | It has a fixed share of what is free outside the margin, and works with almost none | larger rounds, worklists, unfolded records, a route server's forms and second choices, cohorts, writer threads |
| refusable | `operator new` throws, and the command or file is refused | requests, answers, reloads, plans, RPKI records, scrapes |
| expendable | It is given up before any session ends | the MRT log's queue, which the guard cuts; the backlogs of watchers and collectors, which look at memory as they grow |

## The banks' records

Each bank of 64 recipients had 16 bytes for each row, and 4 more on a route server. With 1,000 members that is twice what the routes themselves take.

| option | verdict |
| --- | --- |
| charge a bank to the member that opens it | Members would be refused at under half of the limit. Not built |
| a table of distinct values, always | It puts a search on the hottest path of daemons that have no limit. Not built |
| **fold tiles of 64 rows, when scratch memory is short** | Chosen. Rows that lie together mostly have the same holders, so a row needs about a byte |

Recipients that all hold different things do not fold. If their records grow when even the promised memory has gone, one of them is closed.

## Rounds

A round could be five times smaller before, but its end was noticed late: the writers gather up to 2,048 prefixes in each of eight parcels, and a catalog's class was spelled out whole.
The outbox now estimates what is gathered, and has it written at a quarter of the buffer's size. A class that is larger than half a buffer goes in parts.

## What the sweep found

`tests/system/stress/test_memory_sweep.py` plays eight kinds of event in a seeded order. Its first eight seeds all failed after the scripts of 408 and 410 had come to pass.

| symptom | cause | remedy |
| --- | --- | --- |
| After a leak and a reload, a member that added one route was closed | Nothing was left above the guard's line, so any debt was too large | A debt below a 64th of all that is left, reserves included, is never refused |
| After a leak, a returning provider was closed while it refilled freed memory | Any growth of the process, such as a thread's stack, made all spare memory count as useless | Only growth that comes with routes does, and by degrees |
| `show neighbors` was refused | Work counted as large by what it had allocated, and not by what it held. It also built all records at once | Any work may hold 512 KB, and the JSON goes in slices |

Two changes went with these without a failure of their own. A source owes only for the shortfall that grew with its debt, since a leak's rows keep their room. And the allocator
follows a resource limit that is set after the start.

With `--full-size`, 69 of the 72 seeds passed at 6ccd5251. Seed 62 was [604](bugs/604-rollback-cannot-copy-its-settings.md), and 47 and probably 45 were the harness's fault. All 72 passed at 5ff03f61, five at a time on a busy machine.

## What it cost

`kestrel-bench --seed 1 transfer border route-server` ran on 8 otherwise idle cores, three times with each commit in turn. A wrapper set `RLIMIT_DATA` with `prlimit`. Cells are medians and ranges.
The two commits also differ in [their core](which-core.md), so the budget's own cost is the difference between one commit's rows.

| | limit, MiB | c543695c | f3767149 |
| --- | --- | --- | --- |
| four full tables to 36 customers, seconds | none | 2.29 (2.15–2.71) | 2.95 (2.72–3.02) |
| | 2,048 | 2.45 (2.27–2.83) | 2.86 (2.70–3.04) |
| | 200 | 2.44 (2.25–2.70) | **4.46** (4.13–4.50) |
| the best provider then fails, seconds | none | 0.59 (0.57–0.65) | 0.79 (0.74–0.94) |
| | 2,048 | 0.62 (0.54–0.64) | 0.91 (0.90–0.99) |
| | 200 | 0.64 (0.55–0.65) | 0.96 (0.93–1.25) |
| that border's peak memory, MiB | none | 116 (115–117) | 139 (137–139) |
| | 2,048 | 115 (115–116) | 133 (133–135) |
| | 200 | 113 | 122 (121–124) |
| a route server with 600 clients, seconds | none | 0.95 (0.91–0.95) | 1.02 (0.94–1.04) |
| | 2,048 | 0.96 (0.92–1.04) | 1.11 (1.07–1.36) |
| | 200 | 0.95 (0.87–1.00) | **3.19** (2.93–3.29) |
| its peak memory, MiB | none | 55 (54–56) | 77 (75–85) |
| | 2,048 | 54 | 71 (69–71) |
| | 200 | 54 (54–55) | 46 |

An ample limit costs up to a sixth of the time. A limit of 200 MiB makes the border's first table take 1.5 times as long, and the route server's 3.1 times, although that server uses under a quarter of it.
We infer that the scratch share is too careful there, since the old code ran at full speed in 54 MiB. One table to one customer took 0.23 to 0.37 s in every case, in 35 MiB before and 38 MiB now.
