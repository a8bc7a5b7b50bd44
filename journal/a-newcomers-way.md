# A newcomer's way, and the lab as a user meets it

These runs had four cores of a virtual machine, which compilers at idle priority shared. The programs were those of 1d1a5d67, unless a row names others.

## Building and installing

| step | result |
| --- | --- |
| `make` in a fresh clone | 16 minutes of processor time, and no warning |
| `make demo` | passed. The carrier's cut took 0.31 s |
| the README's router, as root in a namespace without its provider | it started, and `show neighbors` and `doctor` said why the session was down |
| the package, laid over `/usr` in a mount namespace with the clone hidden | the demo passed as `nobody`, and also with `--forwarding --link-delay 5 --bird 0.3` |
| its units and man pages | `systemd-analyze verify` found nothing, and all six pages render. The service was not started |

The installed manual had only the pages of `docs/`, so a plot there would have been a dead link. It now has the whole folder.

`make test` was tried in parts on two cores, and nothing failed.

| part | how much ran |
| --- | --- |
| `lab` | all, in 109 s |
| `history` | all, in 516 s |
| `core` | 21 programs of 105, in 150 s |
| `system` | 1,459 quick tests in 400 s, and 81 tests from the files that mention cores or threads, or install |
| `heavy` | 24 tests, in 400 s |

The slow system tests add up to four hours, so the whole should take over two hours there. `JOBS` follows `nproc` and the host's free memory, so a container with only a quota must set it.

## Upgrading from e0211dd8

A router with `[fib]` had a provider, a customer and an internal neighbor on e0211dd8, and BIRD with BFD as a second customer. One prefix changed all the time, and two flows crossed the router's kernel.
It was upgraded twice, and then each of its Kestrel neighbors once. No session ended or became suspect, and BIRD's BFD stayed up.

| to | prefixes | BFD between Kestrels | pauses, s | round trips lost |
| --- | --- | --- | --- | --- |
| 1d1a5d67 | 200,000 | default | 0.33 to 0.44 | 0 of 30,385 |
| 1d1a5d67 | 20,000 | `true` | 0.04 to 0.36 | 0 of 27,693 |
| 101a901f | 200,000 | default | 0.35 to 0.46 | 0 of 29,719 |

## Stored formats

| from | what was opened |
| --- | --- |
| 10b4496 | Its four scenarios load, and one from its generator passed. Its lab ran the demo on the new daemon, with its own configurations and lists. The new `merge` gave the same 70 values for that record as the old |
| 5153fae | The new `kestrel-members` ran over the old one's folder and overrides, and wrote the same eight sessions |
| c543695c | Its daemon logged 5,000 announcements and 1,000 withdrawals. `generate --real` read exactly the other 4,000, and a new daemon in that folder left the file alone |
| those three, and e0211dd8 | 98 of their manuals' and examples' 99 configurations pass `--check`, with the same messages as at e0211dd8. The other names a list that its page does not give |

## The lab

`scenarios/bad-links` passed with `--forwarding`, with `--bird 0.3` as well, and with `--bird 0.5 --bfd`. `--as-rel` gave the same files with CRLF and a byte order mark as without.
It refused nine bad lines by their numbers, and named a cycle. The warning came at 301 daemons on four cores, and not at 300.

**The time table missed the longest waits of that scenario.** It called 11, 6 and 31 s `unknown`, because it knew nothing of poor links. The daemons' summaries already count those, so the lab now notes when the count falls, and calls the time before that a `penalty`.
The first of the three was an accident of the scenario, which muted a link within 10 s of its cut. This is `kestrel-lab run scenarios/bad-links --forwarding` at 101a901f, in seconds, without the first two flaps.

| event | detection | redial | penalty | hold | core and work | unknown |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | | 0.07 | | 1.88 | 0.29 | 0.04 |
| a carrier's cut | 0.62 | | | 0.26 | 0.02 | 0.09 |
| its return | | 1.00 | | | 0.02 | 0.20 |
| a one-way cut | 0.17 | | | | | 0.13 |
| its return | | 0.91 | | | 0.01 | 0.24 |
| a link starts to lose 20% | | | | | 0.01 | 0.88 |
| the third return of a flapping link | | 4.15 | 8.98 | | 0.17 | 0.08 |
| the loss ends | | | 28.62 | | 0.45 | |

The time in which a link is being found lossy is still unknown, and so is the time that messages spend on the links.

### A table from a provider

The mesh has 300 routers, which is 75 on each core, and 900,000 realistic prefixes with churn: `--cut small,carrier --brief --seed 5901`, with and without `--from-provider`.
Cells are seconds until clean, as the median and range of three runs in turn. All passed. The last column is one later run.

| | the members' own table | from a provider | the same at e0211dd8 |
| --- | --- | --- | --- |
| cold start | 12.3 (10.7–12.3) | 18.5 (18.5–18.9) | 16.4 |
| a small member's cut | 0.62 (0.59–0.66) | 0.73 (0.57–0.74) | 0.80 |
| the carrier's cut | 1.7 (1.4–2.4) | 6.4 (5.8–6.8) | 6.0 |
| its return | 2.0 (1.4–2.0) | 8.7 (7.9–9.1) | 8.2 |
| peak memory, GiB | 5.6 | 4.8 to 5.0 | 4.9 |

With the provider, the carrier's cut takes 21 to 24 s of processor time in place of 4 to 7, and the last router waits for a core. Its limit is 0.38 s. This case has gained nothing since e0211dd8, and may have lost a tenth.

## Where the targets for links stand

The rig is that of [poor links](poor-links.md): a customer with two providers, links of 10 ms, default settings and a packet every 5 ms. Up to five copies ran side by side.
Cells are seconds of packets lost towards the customer, unless they say otherwise. The mesh of 24 routers has 1 to 40 ms on each link.

| | target | measured | |
| --- | --- | --- | --- |
| a cut, where the provider cannot see the backup | 0.2 | 0.17, 0.18, 0.18 | met |
| a one-way cut, in the direction that is harmed | 0.2 | 0.17 to 0.19 in six runs | met |
| a cut after two blips | 0.2 | 0.18, 0.18, 0.18, **0.29** | met in three runs of four |
| the cut of a BIRD customer without BFD | 1.7 | 1.44, 1.59, **1.72** | at the limit |
| a minute of flapping, in five rhythms from 0.1 s down and 0.4 s up to 5 and 20 | 1 | 0.18 to 0.61 | met |
| the same with 1 s down and 12 s up | 1 | 0.55, 0.57, **1.49** | met in two runs of three |
| 5% loss: the last lost packet | 10 | 1.0, 1.5, 1.9 | met |
| large packets are lost: the route moves | 10 | 2.0, 2.5 | met |
| a router cannot forward | 1 | 0.01 at most, in three runs | met |
| a carrier's cut among 24, until clean | 0.3 | **0.97 to 0.98** | missed |
| an uplink's return among 24, until clean | 0.6 | **0.9** as the median of three, and once 4.5. No packet was lost | missed |
| a carrier's return | 0.6 | **1.0 to 1.8**. In the two rounds that were examined, only its own routers lost packets | missed |

The two slow runs of blips and flaps were not traced. The carrier's cut is the 0.9 s for which [a provider's routes are kept](quick-bfd.md#what-it-gains), and returns wait for [TCP to resend](returns.md#why-06-s-is-missed).
Commit 4b15e60b took 0.98 s for that cut, and 1.1 and 1.8 s for the return.

| calm | measured | |
| --- | --- | --- |
| 1% loss at 72 ends for 45 s, which is 0.9 hours of one end (101a901f) | no suspicion, and no poor link | held |
| all links stall for 0.2 s in every 1.7 s, for 45 s (101a901f) | five suspicions, and no withdrawal | held |
| 10% loss that follows the load, for 90 s | the route moved at 0.8, 31.8, 32.5, 75.4 and 75.8 s | **missed**: four moves in 44 s |
| a blip of 0.5 s under a provider's 900,000 routes (101a901f) | nothing was sent with one provider. With two, a customer saw 1.8 million changes | **missed** |
