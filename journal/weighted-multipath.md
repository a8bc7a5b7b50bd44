# Weighted multipath

Servers and links of different sizes got equal shares. FRR sends the link bandwidth community for this, and Kestrel ignored it.

## Design

A resilient group already had 120 buckets, dealt by the writer. Weights only change each sharer's due, so failover is still one request and flows are kept by the same mechanism.

| question | answer | why not otherwise |
| --- | --- | --- |
| What names a group? | its members and their weights, rounded to 255ths of the largest | raw bandwidths would make a group for each value, though 120 buckets cannot tell them apart |
| Which weights does Linux get? | each sharer's buckets times one whole factor | scaling the largest to 255 rounds the small ones. With one of 100 buckets and twenty of 1, Linux would take 3 from the large one |
| A backup? | none beside uneven sharers | Linux's weights end at 256 in 6.1. Once a heavy sharer is gone, a backup of weight 1 beside a light one of 22 would get 5 buckets, and an iBGP backup sends those back |
| When may flows pass between two old sharers? | when only the weights changed, or a share is over 3 buckets from its due | the second case covers an earlier run's group, and a newcomer without a bandwidth. In 54,000 random comings and goings, among up to 64 sharers, it never fired |

A light sharer keeps one bucket, since Linux has no weight of 0. So ratios end at 119 to 1.

## Cost

Two providers with 900,000 routes each, on two cores of a busy machine, two runs:

| | CPU of the main thread | until the kernel has all | memory |
| --- | --- | --- | --- |
| equal shares | 1.8, 1.5 s | 11.5, 9.3 s | 43 MiB |
| a rule sets a bandwidth on each, and weights follow | 2.0, 2.0 s | 9.8, 10.5 s | 53 MiB |

When the heaviest of three such providers closed its session, its flows had moved within 21 ms, in one run, and no others moved.
The memory is that of any import rule that changes every route. Without the key, no community is read.

One set of next hops has a limited number of different weights (bugs/1110-many-bandwidths-multiply-groups.md).

## Open

A group that has lost its heavy sharer may have no weight above 4. An upgrade in the moment before its routes are rewritten takes it for a latched group, and its flows may move.
