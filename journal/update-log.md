# A log of UPDATEs

## The problem

A collector must keep what its neighbors said. BMP and dumps are built from the table, so they skip passing states and lose arrival times.

## What is recorded

| option | verdict |
| --- | --- |
| encode changes from the table, as BMP does | It would cover catalogs and need no queue, but a flap or a malformed attribute is what a log is read for |
| raw UPDATEs, and made-up ones for catalogs | Two mechanisms, and records of messages that nobody sent |
| **raw UPDATEs, and no catalogs on such a router** | Chosen. No route can then arrive unrecorded |

The first version had `[mrt]` turn `route_groups` off. That is part of a session's terms, so adding or removing the log would have reset
every session, also those with other software. Now the router just does not offer catalogs, like a route server, and resets only the sessions that use them.

UPDATEs come by two paths: one that resembles the last is never decoded. Both tell the neighbors' observers, and the test covers both.

## The disk

A thread writes batches of up to 248 KiB, at most 0.2 s old. That timer only bounds the delay, and nothing depends on it. No lock is held during a write.

- A full queue drops the newest batch and counts it. Pushing back on sessions would stall routing. The queue holds 256 MiB, and gives way earlier if the daemon's memory is short.
- A failed write is cut back to the last whole batch, since a reader cannot get past half a record.
- Files are named after their first record. Named after the period, as RIS does, a restart would append behind a record that the crash had torn.
- A stop waits 2 s for the disk, and then leaves the thread behind. A reload never waits for that thread.
- Compression and deletion are left to the operator's tools. Records are not synced.

## Measured

A million prefixes in 500,000 UPDATEs from one neighbor, alternately, on three cores of a busy machine.

| | seconds | the routing thread's processor seconds | MiB |
| --- | --- | --- | --- |
| without the log | 0.22, 0.21, 0.22 | 0.20, 0.20, 0.20 | 55 to 58 |
| with it (45.5 MB written) | 0.29, 0.26, 0.28 | 0.24, 0.24, 0.27 | 57 to 58 |
| eight times the input, with a disk that never answers | 1.45 | 1.43 | 321, and a million records reported lost |

`bgpdump` prints only 8,192 prefixes of an UPDATE, and says so only in its own log. A Kestrel neighbor's 50,000 prefixes came in about 800 to a message, and all were shown.
Splitting larger messages would make the log untrue, so the manual states the limit.
