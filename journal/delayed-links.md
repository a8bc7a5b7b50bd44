# Links that delay and lose real packets

## The problem

`--link-delay` sent each session through a TCP relay. The relay acknowledged at once, and BFD went around it, so a daemon measured a round trip of microseconds.
It then withdrew after 0.4 s, as it does for a neighbor next door, and not after 0.9 s. A rig with a TAP device at each end of each link showed it: a carrier's cut took 0.98 s there, and 0.40 s in the lab.
The lab also had no loss and no one-way cut, and `--forwarding` excluded both delay and BIRD.

All figures here are from three cores of a virtual machine, whose other work at idle priority shared those cores. The daemon is that of e0211dd8.
*Realistic* stands for `--set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02`.

| 24 routers, 100,000 realistic prefixes, `--cut carrier --brief` | the cut in three runs, s |
| --- | --- |
| no delay | 0.37, 0.39, 0.40 |
| 20 ms, with the relay | 0.36, 0.40, 0.42 |
| **20 ms, with the delay line** | 0.94, 0.99, 1.00 |
| 1 to 40 ms between members, and 1 to 3 inside | 0.92, 0.93, 0.93 |

## The options

Only the last two were built. The others fail a requirement.

| design | why not, or what it gave |
| --- | --- |
| netem, or nftables' `queue` | the kernel at hand has neither |
| TAP devices, as in the rig | `/dev/net/tun` is often for root alone, and the lab needs no privileges. It also takes two descriptors a link and two system calls a packet |
| a plain packet socket | its buffer ends at `rmem_max`, which is 208 KiB on many hosts and which a user namespace cannot raise. A burst would become loss |
| a packet socket's ring with slots of 16 KiB, passing ten segments as one | a provider's table took 2.15 million packets in place of 2.81, and 59 CPU-s in place of 64 (one run each). Most writes are small anyway. Not worth losing ten segments at a time on a lossy link: [the patch](experiments/delay-line-large-frames.patch) |
| **the ring, with Ethernet's frames** | chosen. Receiving takes no system call, and the kernel stamps each frame, so reading one late does not lengthen its delay |

Only links that have a delay, or that some event makes lossy, pass through the line. A mute is the old cut in one direction, so it needs no line and works on several hosts.
Delay and loss are refused there: the line would have to take over the host's real interface, and the network between hosts has a delay of its own.

The relay stays for `slow`, which models a neighbor that reads slowly and still acknowledges. Packets from the relay skip the line, so a byte is delayed once.
Each end's TCP then measures half of the round trip. Delaying both halves would have made that right, and the bytes twice as late.

## Accuracy and cost

Stamped datagrams crossed one link of an idle mesh of four routers, on one thread of the line. These runs came before the timer's slack below, which adds up to 2% of the shortest delay.

| delay, ms | packets a second | least | median | 99% | most |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,000 | 1.06 | 1.14 | 1.90 | 4.9 |
| 20 | 1,000 of 1,400 bytes | 20.06 | 20.13 | 20.30 | 23.6 |
| 20 | 100,000 of 1,400 bytes | 20.01 | 20.12 | 27.2 | 31.2 |
| 20 | as many as would go: 105,000 to 149,000 | 20.01 | 21 to 57 | 57 to 546 | 609 |

`lossy 10` lost 9.85% of 30,000. A packet costs 7 to 11 µs, which includes the receiving kernel's TCP.
A mesh without delay costs what it did: the cold start of 200 routers took 1.60 to 1.73 s with the old lab, and 1.68 to 1.75 s with the new, in three runs each in turn.

## Staying on time in a crowd

This is the cold start of 200 routers with 100,000 prefixes and 20 ms. Cells are how late the slowest 1% of packets were, in milliseconds, for each run.

| change, each on top of the last | as root | unprivileged |
| --- | --- | --- |
| a thread for each core, at niceness -20 where allowed | 93, 110, 156 | 39, 220, 312, with up to 49 false suspicions |
| a timer slack of 2% of the delay; an unprivileged lab lowers its daemons by 12 | 19, 39, 185 | 5, 6, 39 |
| **each thread has its own cores** | 1.5, 1.7, 2.4, 2.9 | 1.2, 2.1, 2.1, 4.1 |

The first guess was that the line was short of processor time, hence the slack, whose gain is within the noise. But `schedstat` showed all three threads on one core, each waiting for the other two.
Presumably the balancer sees little to gain by moving one heavy thread among hundreds of light ones.

| daemons on 3 cores, 20 ms | prefixes | cold start, s (without delay) | carrier's cut, s | packets | 99% late by, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 100, with `--forwarding` | 500 | 5.2 | 1.8 | 0.8 million | 6 | passed |
| 225 | 900,000 | 25 (9.2) | 1.6 (0.8) | 2.0 million | 12 | passed |
| 450 | 5,000 | 3.8 (2.2) | 2.6 (1.2) | 0.6 million | 3 | passed |
| 750 | 5,000 | 7.6 | 2.7 | 1.3 million | 19 | passed |
| 1,000 | 5,000 | 11 (7.6) | 8.6 | 3.3 million | 1,763 | **8,486 false suspicions**, and the rings lost 70,000 packets |

Each is one run. Before the three changes, the last mesh took 268 s to start. At 333 daemons on a core the line still fell 1.8 s behind, and why was not traced.
In a second run, cut short, it used a quarter of the cores during the cold start, and that check passed. 1,000 daemons on the 14 cores that they need were not run.
Since such a run's times mean little, the lab always says how late its packets were.

## Judging a lossy link

A daemon may use such a link, rank it lower or lose its session, so there is no single right table. Taking the link for sound would fail a daemon that avoids it, and skipping the check would pass anything.
So the lab solves the exchange twice, with and without the lossy links. If no router's best route to an origin crosses one, making those links worse changes nothing, and those routes must be exact.
The others must have no loop, leak or lost link, must end at an origin, and may be missing only where the second solution has none.
Accepting just either solution would be wrong, because a customer's route that is prepended gives a third.

A muted link is judged as a cut, with promise 2 counted from the mute at both ends. The end that still hears can get one more keepalive, so without BFD it may need a third of a hold time longer.
With a hold time over 15 s that can break the promise as it is written, and the lab would say so.

## A table from a provider

The feeder is a customer, with one origin for each prefix, only IPv4, and no link that can be cut or delayed. Making it a provider would have changed the oracle, the digests and both makes' configurations.
A router with `route_groups = false` above the core needs none of that, so `--from-provider` adds one. Its paths are all one AS long, unless `--real` supplies them.

```sh
kestrel-lab generate mesh --routers 48 --prefixes 900000 --churn 10 --churn-seconds 4 \
    --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --cut carrier --brief --from-provider
kestrel-lab run mesh    # and with --link-delay 20
```

Cells are seconds, with the daemons' CPU-s in brackets. Those without delay are ranges of three runs in turn, and the others single runs. All passed.

| | cold start | carrier's cut | its return |
| --- | --- | --- | --- |
| the members' own table | 2.4–2.7 (7) | 0.38–0.43 (0.5) | 2.0–2.1 (1.0) |
| from a provider | 4.0–4.4 (10) | 1.05–1.13 (2.3) | 1.4–1.7 (3.4) |
| the members' own, 20 ms | 6.6 (12) | 1.03 (1.5) | 2.2 (1.4) |
| from a provider, 20 ms | 14.7 (21) | 2.9 (3.8) | 6.2 (6.8) |

The last row took 2.8 million packets, against 0.33 million for the row above it, and the line had to share the three cores. For the full size, use `--routers 2400 --cut small,carrier,large,partition`. That was not run.

## The warning

It comes above 75 daemons on a core, the most with which every topology in the benchmarks kept the promises. A quota of processor time in a control group is not counted.
For memory it reckons 2 MB and 21 bytes a prefix for a Kestrel, from 19.6 MiB at 900,000 prefixes and 3.9 to 5.2 MiB at 100,000. A BIRD took 53 MiB at 100,000, so it counts 540 bytes a prefix.
