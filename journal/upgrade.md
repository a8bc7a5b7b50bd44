# Upgrading without a restart

## The problem

A release cost every router a restart. Graceful restart saves the packets, but only if each neighbor helps, and routes stand still until all tables
have been sent again.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Pass the sockets to a second process | The process id changes. That ends a container, and needs the supervisor's help elsewhere |
| Keep the sessions, and ask for the routes with ROUTE-REFRESH | Not every neighbor has it or marks its end, and we would not know what to withdraw |
| Keep the table's memory | Its layout could never change again |
| **Write the state in BGP's terms, and exec** | |

An exec leaves no old process to fall back on, so there are two guards. A forked copy writes the state and the new program loads it, while routing goes on.
After the real exec, the new program changes nothing until it has loaded everything; on an error, a fatal signal or a deadline it execs the old program
with the same state. It does so without unwinding, since destructors would close sessions and empty the kernel.

## What was hard

- **Keepalives during the pause.** They must not cut into a half-sent UPDATE, and after a rollback the old program must know what the new one has sent.
  So each session's output is fixed at the freeze: the unsent bytes, then KEEPALIVEs without end. Linux's count of bytes written to the socket says where in that stream we are.
- **BFD across the exec.** Linux frees the old memory before the new program runs, and that grows with the table. A child that shares the memory
  now outlives the exec, so the freeing happens there.
- **What a neighbor holds.** We store which prefixes it has, but not with which attributes; they follow from the table. A release that decides differently would leave it with
  wrong routes for ever. So the state has a digest for each neighbor, and one whose digest differs is sent everything.
- **Catalog and path numbers** are kept on both sides. Forgetting ours would have been less code, but would have had every upgrade send catalogs again.
- **Settings** are carried as the bytes of the files that the last load read. A struct would need a second format, and the files may have been edited since.
  Prefix lists are the exception, and are carried as parsed. With 2,000 of them, a route server started with 478 MiB while their text was kept, and now with 251. It had 188 before any text was kept.
- **BFD across the exec, again.** One of 355 full-size upgrades ended both sessions that had BFD. An exec ends BFD's thread at once, but then waits for the kernel's writer, which may be waiting for Linux's routing lock.
  A test that holds that thread shows the gap. We could not prove that this was the cause, since the daemon's log of that moment was lost. The writer is now paused first, and BFD starts before the settings are read.
- **BFD across the exec, a third time.** Twelve sanitized daemons that were upgraded at once on a crowded machine lost 15 sessions. Shortening the gap can never be enough, since a program
  may take any time to start. The last packet before the exec now raises our multiplier so that the neighbor waits for 3 s, or 255 intervals if that is less. That needs no Poll sequence, as a longer interval would,
  and it runs out by itself if the exec fails. With a program that takes 1.2 s to start, Kestrel, BIRD and FRR all ended the session before, and none did in 20 runs each afterwards.
  The price is that such a neighbor notices a cut in that moment up to 3 s late.
  The same twelve daemons later lost two sessions whose ends were upgraded within 32 ms of each other. An old program can read the neighbor's excuse after it has saved its own state, and the new one then gave up after 0.9 s.
  With `bfd = true`, a new program now waits 3 s more for the first packet. Two speakers in virtual time showed 0.9 s before and 3.9 s after; the suite has no test that forces this order.
  Leaving packets unread from the moment of saving would lose nothing, but BFD would have to be woken if the exec failed. That was done later, in [662](bugs/662-bfd-is-late-after-an-upgrade.md).

## Wrong guesses

- We waited for control clients that had committed to a command. A drain's client has not, so the commands themselves are now counted.
- We took a file in memory to be exempt from `RLIMIT_FSIZE`. `SIGXFSZ` killed the daemon.
- We took a route server's notes of whose route each client holds for a cache. Without them, any change of a losing offer sent routes again.
- We recorded files where they are opened, but a reload takes unchanged lists from a cache.

The simulator then found three faults that no system test had: a second WANT for a body on its way, path numbers that were never freed,
and a client's digest that counted a family that it does not take.

bugs/new-state-that-an-upgrade-forgot.md has nine more.

## Measured

All ran on three or four cores of a machine whose load average was 130 to 700. Tables have 900,000 routes.

`test_upgrade_under_load.py --full-size` has four tables, `[fib]`, BFD, churn, and sessions with BIRD, FRR and GoBGP. No packet was lost or took another way in any run.

| version | upgrades | shortest, median and longest pause | sessions reset |
| --- | --- | --- | --- |
| the kernel is listed, and then the state is loaded | 100 | 1.94, 2.78, 4.17 s | none |
| both at once | 100 | 1.69, 2.13, 3.02 s | none |
| the same | 100 | 1.49, 2.09, 3.10 s | two, together |
| the same | 55 | 1.67, 1.97, 2.39 s | none |

Loading needs the host's other routes, and finding those took a second listing of the whole table. The state now names their protocols, by which Linux can filter, and a full listing follows the pause.
What remains is mostly the listing of our own routes, and 0.5 s of deciding. Carrying the kernel's routes in the state would save that listing. We did not build it, since it must also account for every batch in flight.

After the likely cause of the BFD reset was mended, one more run of 100 upgrades was made, at 09b65b74. It had six cores to itself on a machine with a load average of up to about 40.
It lost no packet, session or route. The shortest, median and longest pauses were 1.76, 2.16 and 2.63 s.
A fault that comes once in 355 upgrades would pass three such runs out of four, so this does not prove the fix.

Afterwards every kernel route is written again. That took 8 to 11 s without other daemons, and 11 to 56 s in the runs above. One further run had not settled after 60 s.

| `python3 -m restarts` | result |
| --- | --- |
| `pauses`: ten tables, five upgrades | none refused; pauses of 2.2 to 2.9 s |
| `rolling`: 400 daemons, a tenth at a time | no harm, reset, suspicion or table sent again; median pause 0.86 s, longest 2.26 s |
| `isp`: a border's restart, crash and upgrade, and a customer's and a transit's restart | no packet lost |
| `faults`: a crash at each of six steps, with 500,000 routes | the neighbor's routes went within 0.1 s, and the next start had none |
| `faults`: a cut at each | withdrawn after 8.6 to 9.5 s, against a deadline of 14 s |

The targets were run again on the code of 90613121, on five cores of a machine with a load average of about 40.

| run | result |
| --- | --- |
| 100 upgrades under load | No packet, session or route was lost. The pauses were 1.82, 2.41 and 3.31 s, so the longest missed the target of 3 s |
| A border's restart and crash, and a customer's and a transit's restart, with 900,000 prefixes | no packet lost |
| `faults` | withdrawn within 0.1 s of each crash, and 8.9 to 9.2 s after each cut |
| `rolling` with 200 daemons | passed, with no reset and no table sent again; median pause 1.15 s, longest 2.85 s |

On an idle machine, 7e39be7b met the targets. The 100 upgrades lost nothing, with pauses of 1.40 to 2.33 s. The four restarts lost no packet.
`rolling` with 1,000 daemons harmed nobody, and its longest pause was 0.87 s.

## The timers and flags, and why each is one

adopting-kernel-routes.md and helping-a-restart.md have those of graceful restart.

| timer or flag | why no invariant would do |
| --- | --- |
| 30 s for an obstacle to pass, with a look every 5 ms | A link can flap for ever, and the operator needs an answer. Looking spares each obstacle a way to report its end |
| 3 s for a calm moment, not counting the time of obstacles | None is needed for the promises. A handover ends holds early, so it prefers a moment without any, but churn may leave none |
| At least 10 s for a rehearsal | A program that hangs cannot be told from a slow one |
| A pause within promise 2, and at most 25 s | `kestrelctl` must still be waiting |
| The new program gets half of what is left | The old one needs the other half to take over again |
| The kernel's writer is awaited only while two loads would still fit | Another program can hold Linux's routing lock for any time |
| 2 µs for each kernel route, in the estimate of the pause | A rehearsal leaves the kernel out |
| No upgrade for 5 s after a session's loss or the end of its stale routes, while the table is unsettled, unless promise 2 still leaves 5 s for a pause | After the hold timer has expired, it has no time left for one |
| A KEEPALIVE every second of the pause | It suits any hold time |
| The `?` of an optional record | A downgrade must know what it may drop |
| A stray kernel route is ignored in an upgrade, but makes a restart an ordinary one | Only at a restart can it mean that `metric` was edited |

## What is left

- A program that passes the rehearsal, and then dies before its `main`, cannot be rolled back. That costs what a crash does.
- The new program lists the host's links during the pause, and that waits for Linux's routing lock. Beside a full run of the tests, five of 2,648 upgrades of an empty router waited there for 0.8 to 1.0 s.
  One other upgrade was rolled back after 3.5 s, probably for the same reason. Since [667](bugs/667-routing-lock-fails-an-upgrade.md) such a wait causes no rollback, but it still lengthens the pause.
- Holds and stays end with the handover.
- A suspect link, a drain and a graceful restart are waited for, not carried.
