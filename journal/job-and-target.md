# The job and the target

## The problem

An exchange of 600 members runs 2,400 daemons, each with the same 900,000 prefixes. When a member is
cut off, every router must reach its final routes again within seconds. That time, cut-to-clean, is
the number that counts. The time to send a table and the memory of a daemon come next.

## What the targets imply

The arithmetic came before the code, and set its shape.

| target | what is left for one daemon | so |
| --- | --- | --- |
| 64 GiB for all | 27 MiB, or 31 bytes a prefix with everything | no object for each route; the prefix and its index already take 10 bytes |
| cold start in 60 s on 32 cores | 0.8 s of CPU for about four full tables in and out | decide and encode once for a group of prefixes |
| repair in 2 s | 27 ms of CPU | a cut must cost little more than its withdrawals; exploring dead paths cannot be afforded |
| no healthy session reset | a 75th of a core, at a hub with 40 sessions too | timers must not depend on getting through the input |

The first two were met with room by the first version that ran. The last two were not, and are the
story of [exchange.md](exchange.md).

## The baseline

The tag `baseline` (`fdfec6d6fca099a472119e76eadca8106fd81852`) is the first version with the daemon,
the lab and the tests against five other makes. Later versions are measured against it. Its first
figures, from single runs on a 32-core machine that was also busy with other work:

| scenario | cold start | cut-to-clean, hold time 9 s | memory at the peak | healthy resets |
| --- | --- | --- | --- | --- |
| 100 daemons x 100,000 prefixes | 0.22 s | 7.7 s (small member), 9.0 s (carrier) | 294 MiB | 0 |
| 40 x 900,000 | 0.90 s, 10.1 s of CPU | 9.0 s (carrier) | 753 MiB | 0 |
| 40 x 20,000, half of them BIRD | 2.1 s | 9.1 s (carrier) | | 0 |

Replaying the real table of 2015 installed 577,522 of the 577,703 routes that bgpdump reads from it.
The other 181 hold an AS_SET or the test router's own AS.
