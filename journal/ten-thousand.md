# 10,000 daemons on 50 small machines

## The questions for many machines

1. Ordered repair has run only on one machine. What do 10,000 daemons on 50 two-core machines take with it, and where does their time go? Only the full size has 2,500 members, tunnels and stolen time together.
2. Which changes to turns, packets and rest help there? Ten machines with 200 daemons each answer that.
3. Do the 10,000 survive the loss of a machine during a cut?
4. How long does a member's cut take among 2,400 daemons on 100 machines, where the cores are half idle?

All machines have 2 AMD EPYC cores and 8 GiB, in two sites with a round trip of 40 ms and 0.1% loss. Their speeds differ by up to a factor of two, and every figure is one run.
Meshes have `--prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 --brief`. [Where the time goes](where-the-time-goes.md#10000-daemons-on-packed-hosts) has the final run.

## The problem: no wave formed

With ordered repair (3f096828), the cold start of 10,000 daemons (seed 9110, 2,500 members) had not ended after 180 s. It ran into the first cut, and 27 links were suspected. A daemon sent 49,000 messages, and gave up 20 waits.

The order's numbers suit a router with its own processor. Most members own fewer than 257 prefixes, so their first tables are no wave. A daemon with a hundredth of a core seldom decides 2,048 rows in a second. And its neighbors are seconds late with each step.

| cold start, on one set of machines | messages for a daemon | outcome |
| --- | --- | --- |
| 3f096828, on fresh memory | 49,000 | half done after 111 s, and not ended after 180 |
| 30 times the patience, 100 s at most, no wait of 100 round trips, and BFD at rest | 25,000 after 90 s | stopped then, with the cores still busy and few routers done |
| and every first table or 64 rows a wave | 16,700 | half after 84 s, 90% after 101, the last after 127 |

The last run's tail of 26 s ended on the machine that lost most to its hypervisor. It is 78% busy at rest, of which 31 points are stolen. That run's partition kept some dead routes for 14.02 s, so longer patience is now only for good news.

## The design

A host is *packed* if it has over 85 Kestrels for each core. It then has other sizes for the order, and BFD rests on all sessions but eBGP within the host. No other host behaves differently.

| how to know | why not |
| --- | --- |
| the daemon's own wait for a core | It is highest in a flood and gone behind a closed gate, which is when it is needed. Hubs and small routers would also disagree. Both are reasoned, and it was not built |
| a setting | The default must be right |
| **counting processes** | Chosen, since quick BFD does so already. It cannot see other containers |

The count would cost the square of the mesh. So it begins with the number of all processes, which is the link count of `/proc`, and stops once too few are left.
**This is a switch on the host's load, which the order was designed to do without,** and it lengthens the bound for one stuck neighbor from 2 s to 19. Better would be a patience that follows from what the daemon measures, or from the wave's size. No such rule has been tried.
The 85 is not derived. It lies between the 75 for which the order was tuned and the 95 of the emptiest machine here. It turned out that 75 gains as much, so patience now [follows a measured overload](waves-under-overload.md), for losses too.

## Each change alone

Four slices of ten machines ran side by side, each with 2,000 daemons in 800 members (seed 9120). Their memory had been written to once. Each slice first ran with the packed host's rules, and then with one change. Cells are seconds, as with the rules → with the change.

| change | cold start | partition | heal | besides |
| --- | --- | --- | --- | --- |
| BFD keeps its pace | 77 → 82 | 18 → 28 | 11 → 19 | 875 late withdrawals, and 58% busy at rest for about 22% |
| the order keeps its usual sizes | 72 → 72 | 16 → 16 | 9.5 → 19 | 2.4 times the messages in the cold start |
| only the 2,048 rows stay | 72 → 67 | 16 → 20 | 9.5 → 17 | |
| no yield | 77 → 114 | 18 → 32 | 11 → 24 | 128 false suspicions, and 82 late withdrawals |
| ten times the patience for losses too | 85 → 77 | 22 → 20 | 14 → 14 | not taken |
| slices of 100 ms | 85 → 77 | 22 → 20 | 14 → 14 | not taken |
| [a sleep](experiments/pacing-turns.patch) of 120 ms between quick turns | 78 → 81 | 16 → 21 | 13 → 13 | not taken |
| one of 600 ms, behind closed gates only | 78 → 83 | 16 → 19 | 13 → 18 | not taken |

Patience for losses cannot affect a cold start, so its row shows the noise: a tenth. The order's sizes gain nothing in a slice's cold start, which has a third of the members.

**The yield works on many machines.** The study's guess that it did nothing there was wrong. The lab's *turns* probably mislead on such hosts, because they count each time that a tunnel's thread interrupts a daemon.
**Pacing gains nothing,** since a daemon already waits for a core for two thirds of the time.

On one machine, 250 daemons with 500,000 prefixes ran on two cores, beside compilers of idle priority. Cells are two runs without the rules, and two with them. All passed the lab's checks.

| mesh, seed | cold start | fault | its end |
| --- | --- | --- | --- |
| dense, a carrier's cut, 9301 | 14.7, 13.4 → 14.2, 10.7 | 1.4, 2.1 → 1.4, 2.0 | 2.0, 2.2 → 2.3, 1.8 |
| tiered, a partition, 9302 | 10.2, 10.0 → 9.9, 9.2 | 1.7, 1.8 → 1.4, 1.4 | 1.4, 1.5 → 0.8, 1.2 |

Two smaller changes were not measured apart. A daemon at rest reads its control group's dozen files every 10 s and not each second, and on several hosts the lab asks 30 daemons a second for each core and not 100.
The routing threads' share of a resting machine was 7% before both, and 4.6% in a slice after.

**Not tried:** keeping names behind the gates, and fetching a catalog from the same host where it can be had there. Both aim at the tunnels' share of the cold start.

## Is the new partition slower?

5. The one full run had a partition of 126 s against e0211dd8's 41 s, while four machines lost half their time to the hypervisor. Is the new daemon slower, does it suffer more from a slow machine, or was it only the machines?
   Three slices of ten machines run both commits in turn. Each run has one partition on healthy machines, and one while a real-time process takes 40% of one machine's cores.
6. Why are sessions reset, and do the 10,000 survive the loss of a machine during a cut if the lab's windows are long enough? That takes one run on 50 machines.
7. The slices show that a partition sends a third more prefixes than with e0211dd8. Is that the waves' doing? Two more slices run the newest commit in turn with one in which only tables start waves.

### Among 2,000 daemons

Each slice has 2,000 daemons in 800 members (seed 9410, `--cut partition --rounds 2`), with windows of 130 and 60 s. Pairs are the first partition or heal, and then the one with the slowed machine.
The hypervisor took as much from other machines at random, so the two differ little. Times are seconds, and prefixes are those sent in the partition, where 2.1 billion are the fewest.

| commit | slice | cold start | partition | heal | prefixes, billions | late withdrawals | resets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e0211dd8 | A | 91 | 17, 18 | 24, 29 | 3.3, 3.4 | not fully checked | 0 |
| | B | 256 | 164, 94 | 128, 60 | 5.4, 5.2 | 2,788 | 408 |
| | C | 99 | 17, 37 | 43, 46 | 3.5, 5.5 | 1,931 | 0 |
| 4b15e60b, without waves | B | 97 | 23, 18 | 28, 33 | 4.1, 3.3 | 48 | 0 |
| 4a73ce26, with patience only for good news | A | 79 | 30, 24 | 18, 25 | 4.4, 4.4 | 1,082 | 0 |
| | B | 78 | 19, 26 | 18, 20 | 4.2, 5.0 | 1 | 0 |
| | C | 123 | 25, 29 | 17, 20 | 4.7, 5.4 | 1,454 | 0 |
| cc4ac573, with [patience for losses too](waves-under-overload.md) | A | 94 | 20, 22 | 17, 25 | 3.1, 3.1 | 0 | 0 |
| | C | 97 | 25, 19 | 19, 19 | 3.1, 3.1 | 0 | 0 |
| 1c40577d, likewise | D | 87 | 17, 25 | 17, 18 | 3.1, 3.2 | 0 | 0 |
| | E | 90 | 20, 21 | 18, 19 | 3.1, 3.1 | 0 | 0 |
| and [only tables start waves](experiments/only-tables-start-waves.patch) | D | 105 | 20, 18 | 22, 22 | 4.5, 3.2 | 205 | 0 |
| | E | 98 | 17, 19 | 26, 25 | 3.4, 3.2 | 80 | 2 |

**The partition had become slower, by about half.** With the usual patience for losses it sent a third more prefixes than e0211dd8 did on healthy machines. The longer patience removed that excess, and only its four runs kept promise 2.
Its partitions still take 17 to 25 s, where e0211dd8's best take 17. Its heals take 17 to 25 s, against 24 to 46 without the collapse. Every cold start broke promise 3.

**The collapse was the machine's doing.** In slice B, one machine lost 40 to 50% of its time throughout, and e0211dd8 failed there as the new code had among the 10,000.

### Why sessions were reset

Each reset that was read was an expired hold timer, or followed from one. None came from BFD. The lab counts a reset on each host that sees it.

| cause | evidence |
| --- | --- |
| A routing thread got no core for over 30 s. The thread that stands in for it [stops after three hold times](crowded-hosts.md), to limit the harm to promise 2 | In three runs of the 10,000, the silent daemons were on the hosts whose latest keepalive was 34 to 43 s late. No host with 31 s or less was seen to fall silent there. In slice B, all 70 daemons' reports of a received expiry came from the slow machine |
| The lab on such a machine overran its window, so its half of the links was cut or healed late | Of the 109 examples saved for the 163 resets, 107 have an end on the machine that healed 90 s late. They cannot be divided between this cause and the first |
| Unknown, as in [bug 564](bugs/564-a-dense-start-resets-a-session.md) | One session in slice E's cold start, where no keepalive was over 21 s late |

A longer cover would trade resets for dead routes, so it was not tried. [The run of the 10,000](where-the-time-goes.md#10000-daemons-with-longer-windows) answers question 6. All these runs took 66 core-hours.

## Why is the heal slow?

8. What do the 10,000 compute behind their gates in a heal and a cold start, and why was the prototype faster? The heal is slow only at full size, so that takes 50 machines. Ten more try changes to the cold start.
   The guess is that the long partition let catalogs expire, so that the heal was half a cold start. A trial build counts records by kind, and has a switch for each difference from the prototype.

The guess was right, and [there were two more causes](leaks-from-a-wave.md).

## What holds in the end?

9. Do the 10,000 keep promise 2, and heal within 60 s, if waves sweep and catalogs are kept? Are their repairs faster than e0211dd8's when both heal equally late? Both run in turn on one set of 50 machines.
10. How many daemons can such machines carry and keep all five promises? A second set of 50 runs smaller meshes.

[They keep promise 2 and heal in about 23 s, and 6,000 keep all five](where-the-time-goes.md#10000-daemons-at-the-end).
