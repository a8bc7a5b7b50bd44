# Thousands of neighbors

A route server with 16,384 sessions did not finish loading in 150 s, and with 4,000 a loss of three members took 13 s.
[Sharing work among clients](sharing-work-among-clients.md) had made routes cheap, so the guess was something in output that grows with the square of the banks.
That was wrong. The causes were in BFD, in accepting calls, and in the price of a write.

All figures are from single runs of `python3 -m exchange` on five cores of a virtual AMD EPYC, shared with the neighbors and with compilers.
Wall times moved by a factor of two with that load, and processor times by about a tenth.

## What the hardware allows

1,000 members are sent 9.2 GB. A write costs about 10 µs however small it is, since on a veth pair the sender also runs the receiver's TCP.
The load takes 270,000 writes and about 4.5 processor seconds for them, which four cores could do in 1.1 s. The routing thread has 3.6 s of its own:
1.1 for the event loop with sessions and import, 0.6 for decisions and marking, and 2.0 for choosing and encoding. That thread is the limit.

One changed prefix is a write for every client. The benchmark's 50 probes a second would thus take half a core at 1,000 members, and four cores at 8,192.

## Each change

| change | what it gained |
| --- | --- |
| Default BFD takes at most half of the descriptors that BGP leaves ([the bug](bugs/new-bfd-takes-the-descriptors.md)) | 16,384 sessions fit a limit of 20,000 |
| BFD's reports find their neighbor in a hash table | the search was 26% of a profile at 16,384 |
| BFD is set up again less often where there are many neighbors | that was about a fifth of the same profile |
| A call finds its neighbor by address | 3% of it |
| 256 calls are accepted in a turn, and not 16 | not timed apart. With the next row and those above, the load at 1,000 members went from 10.4 to 10.1 processor seconds, which is within the noise |
| Recipients share the rows that their End-of-RIB awaits | it took 0.17 and 0.49 s in two profiles, and 0.17 in one afterwards. Recipients part as soon as they differ, so the gain is in doubt |
| A round's work grows with the banks | writes in the load: 353,000 to 272,000, and 10.1 to 8.9 processor seconds. In a loss of the three largest: 52,000 to 32,000, and 1.7 to 1.1 |
| The read that ends a client's table makes no lone changes | in the same pair of runs, the slowest probe of the load went from 5.2 to 3.9 s |

## On busy cores

| 1,000 members, unless stated | target | seconds | processor seconds; the routing thread's | slowest probe (target 0.2) |
| --- | --- | --- | --- | --- |
| calls over 60 s, from the last | 3 | 0.07 | 54; 30 | 0.06 |
| all at once | 4 | 4.6 | 7.9; 3.9 | 0.52 |
| with a rule for each | 8 | 5.3 | 8.1; 3.9 | 0.47 |
| 50 return | 1.5 | 1.6 | 2.6; 1.4 | 0.22 |
| the three largest drop | 1 | 0.8 | 1.4; 0.7 | 0.23 |
| the same with 2,000 members | 2 | 1.1 | 2.0; 1.0 | 0.25 |
| a reload of 40 lists | 0.5 | 0.64 | 1.1; 0.3 | 0.17 |
| 8,192 members load 22 GB | | 11.3 | 21.9; 10.0 | 5.2 |

Every client's table was checked. While compilers left the server about one core, all at once took 7.8 to 9.0 s with probes of up to 4.3 s, and a return 2.6 to 2.9 s.

- **All at once, and a return.** Each of 32 banks visits every row, even for two members, at about 0.3 µs. No function has over 5% of the profile.
  Banks could be filled on several threads, but they share the forms and menus, and may split rows. That was not built.
- **A reload** spends 0.27 s on the reading thread, of which 0.12 is the JSON lexer, and then about 0.1 s on the routing thread to apply it.
- **Probes.** The first turns of a load take 0.15 to 0.2 processor seconds, and one took 1.6 at 16,384 sessions, most of it in the event loop that opens them.
  The delays of seconds are inferred, not traced: after a turn of 0.32 s one read has more than 16 probes, which is no lone change, and new prefixes then wait behind the table.

## On a quiet machine

[The manual](figures-before-2545a932.md#a-large-exchange) has the whole table. The server had four cores, the neighbors four others, and the two versions took turns.
Cells are the median and range of three runs. The later version also has other work of the same day.

| | target | eac4b25f | after the changes below |
| --- | --- | --- | --- |
| until the server answers | | 4.0 (3.2–5.7) | 1.4 (1.4–1.8) |
| all at once | 4 | 4.28 (4.09–4.49) | 4.00 (3.99–4.04) |
| its slowest probe | 0.2 | 1.5 (1.4–1.6) | **1.4 (1.3–1.8)** |
| the same with a rule for each | 0.2 | 1.4 (0.6–1.6) | **1.9 (1.4–3.0)** |
| all of 2,000 at once | | 7.4 (7.1–8.2) | 6.7 (6.3–6.8) |
| its slowest probe | | 4.2 (3.7–5.0) | 3.4 (3.2–3.6) |
| the slowest probe as the three largest of 2,000 drop | 0.2 | 0.23 (0.23–0.30) | **0.26 (0.26–0.30)** |
| a reload of 40 lists | 0.5 | 0.72 (0.64–0.79) | **0.62 (0.52–0.62)** |

| change | what it removed, by one profile on busy cores |
| --- | --- |
| Lists in bgpq4's own spelling bypass the JSON library | its lexer had 0.22 s of a reload |
| End-of-RIB looks for its first row once in 64 rows | that function had 0.27 s of a load, much of it presumably for the search |
| A BFD socket takes its port from `arc4random` | making a `std::random_device` for each took 23 ms in one turn |

The profiles of the remaining misses were also taken on busy cores.

- **Probes while all connect.** A log of each turn shows one of 0.3 to 0.5 s, in which all 2,000 sessions come up. It spends about 80 ms on OPENs, and 140 ms on establishing sessions, of which 65 go to waking the thread that writes the log file.
  It then reads 2 MiB of tables. The other turns take about 0.1 s. After 0.32 s, over 16 probes and over 1 KiB are waiting, so they count as a table both for `ReadQueue` and for output,
  and their new prefixes queue behind the real tables. The median probe takes 0.04 s.
- **Probes in a drop among 2,000.** Each change visits 63 banks. The profile is flat: `ClientOutbox::follow` and `Lane::gather` lead with 4% each, apart from copying withdrawals.
  That run was three times as slow as the quiet ones, and still had no last resort and no silence above 1.1 s.
- **A reload.** One that changes nothing takes 0.27 s, to read the settings of 2,000 sessions, look at 4,000 files and apply the result. The 40 lists add 0.3 s. Apart from the lexer, no function had over 3%.

| tried or considered | outcome |
| --- | --- |
| Read a half or a quarter as much in a turn | The usual turn fell from 90 ms to 63 and 39, but the long one stayed above 0.3 s, and the slowest probe was 0.3 to 1.9 s. The load took 4.1 to 4.6 s against 4.0 and 4.3. Not kept |
| Read only 256 OPENs in a turn | Not built. A neighbor's hold timer runs while its OPEN waits, so a slow server would lose sessions |
| Raise both limits on a lone change | Not built. Thousands of small tables would then be read in one turn, and crowd out the lone changes |

## Beside BIRD 3.4.1

It had four threads and the same four cores, and ran at another time, under a heavy load too. Cells are seconds (processor seconds).

| | Kestrel | BIRD |
| --- | --- | --- |
| 200 members and 129,000 prefixes: load | 1.2 (1.1), 128 MiB | 225 (209), 636 MiB |
| a reload of 40 lists | 0.13 (0.15) | 1.2 (1.6) |
| 50 drop | 0.18 (0.13) | 13 (20) |
| 10 full feeds | 4.8 (4.6), 228 MiB | 77 (139), 1,972 MiB |

After the drop, one of BIRD's sessions failed the check, which ended its run. That was not traced, and the benchmark may have taken a starved BIRD for a finished one.

## The route server's timers, flags and limits

| what | why no invariant would do |
| --- | --- |
| a deadline for each row and bank | Rules may cost any time, and promise 2 is in seconds. It also tells a lost route from a changed one |
| `blocked_` and `hurried_` | A last resort helps only if we are the slow side. A full socket shows that the client is, but it has room now and then, so it is remembered for two seconds |
| `taking_repeats_` | After a refresh or new rules, holding the right source's route no longer means holding the right bytes |
| `drains_clients` | It is decided once from a count of routes, so that all get GRACEFUL_SHUTDOWN or none |
| the forms' era | Screens have 32 bits, which old rules must give up |
| the roll call's three times | Silence can only be measured in time |
| BFD's gathering time, 250 µs for each neighbor and at least 50 ms | BFD's thread takes no lock, so it is handed a whole new set of sessions. Adding one at a time would make the wait unnecessary, and was not built |
