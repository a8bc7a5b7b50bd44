# One router, version 0.2.0

*These figures are of version 0.2.0 (commit 5153fae), which had [route groups](../route-groups.md) and held every backup on a timer.*

The scenarios and the method are in [the manual](../../docs/benchmarks-router.md).

## Beside version 0.1.0

The target is that no row is slower or larger than in 0.1.0. **It is missed.** One feed is passed on in 15 to 25% less time, in most of its forms. With several feeds the two are about level,
and resends and a policy reload take 15 to 30% longer. Memory is within 3%, but for *small* and *churn*.

The versions ran in turn with the same seeds, on an otherwise idle machine of family 26 with 8 cores. Cells are medians of three runs (five for *transfer*), or one run where marked †.
Runs of one version often differ by a fifth, so a difference under a tenth says little.

| | time, s | 0.1.0 | peak memory, MiB | 0.1.0 |
| --- | --- | --- | --- | --- |
| transfer | 0.249 | 0.335 | 33.7 | 34.6 |
| border | 2.46 | 2.55 | 107 | 105 |
| border: resend | 0.159 | 0.138 | | |
| border: failover | 0.460 | 0.459 | | |
| wide | 1.47 | 1.38 | 85.8 | 84.6 |
| wide-full † | 35.4 | 37.9 | 1,198 | 1,192 |
| real | 0.133 | 0.171 | 24.4 | 23.8 |
| real-fan-out | 0.304 | 0.371 | 28.9 | 28.9 |
| filtered | 3.47 | 3.19 | 156 | 155 |
| filtered: policy reload | 1.31 | 1.01 | | |
| independent | 3.36 | 3.34 | 115 | 117 |
| independent: resend | 0.251 | 0.198 | | |
| independent: failover | 0.570 | 0.597 | | |
| ipv6 | 0.246 | 0.312 | 36.6 | 36.1 |
| internal | 0.291 | 0.394 | 34.5 | 35.7 |
| unshared | 0.428 | 0.581 | 34.3 | 34.9 |
| unpacked | 0.352 | 0.461 | 32.5 | 33.8 |
| heavy | 0.631 | 0.752 | 107 | 106 |
| small | 0.0040 | 0.0031 | 5.9 | 5.0 |
| many | 0.208 | 0.223 | 99.4 | 97.0 |
| huge | 3.74 | 4.58 | 313 | 307 |
| originated: start-up | 0.258 | 0.241 | 32.9 | 32.5 |
| originated: reload of one prefix | 0.218 | 0.212 | | |
| queries: show routes † | 0.124 | 0.126 | | |

| one run | Kestrel | 0.1.0 |
| --- | --- | --- |
| delays: path change when idle; during a resend, p99 ms | 0.69; 0.71 | 0.73; 0.76 |
| delays: final withdrawal when idle; during a resend, p99 ms | 0.65; 0.70 | 0.69; 0.98 |
| delays: fall-back when idle; during a resend, p99 ms | 112; 112 | 112; 112 |
| filtered: latest keepalive, ms | 0 | 0 |
| queries: show route, ms | 5.4 | 4.3 |
| queries: idle CPU, ms a minute | 51 | 20 |
| churn: highest rate, changes/s ‡ | 470,000 and 664,000 | 558,000 twice |
| churn: the same with a slow neighbor ‡ | 558,000 and 939,000 | 664,000 and 861,000 |
| churn: peak memory, MiB ‡ | 68 and 81 | 63 |

‡ Two runs, on another such machine. A fall-back waits 100 ms on purpose, so that dead backups are not announced. At rest, Kestrel
tries BFD and sends a keepalive each second, to [notice a cut link](../../docs/links.md).

## Targets beside other makes

The target of 12 times the best peer on *transfer* was **missed** at 7.8. That of 25 times on *border* was met narrowly, at 28.

- Kestrel's column ran after the peers, on their machine and seeds. The build that ran in turn with them, which lacked some tuning, was 7.2 times better on *transfer*, and 27 times on *border*, where its
  worst run took 3.32 s and **missed** the target at 21.
