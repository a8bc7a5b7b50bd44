# The history check of version 0.2.0

*These figures are of version 0.2.0 (commit 5153fae), which had [route groups](../route-groups.md) and held every backup on a timer.*

## Figures

These are the history check's. Each campaign ran once, with overlapping faults and 10 changes of prefixes a second. Those on one
host had an 8-core AMD EPYC virtual machine to themselves. **The five promises held in all 18.** So did every other rule, except that one
[cut link stayed in use too long](#known-misses). [What no campaign covers](../../tests/history/README.md#what-it-does-not-check) is tested elsewhere.

The next five have 400 faults on the realistic table, and take about 2 minutes each. In none was a looped route installed, a final
table wrong, an export against the rules, a route from before a restart, a session ended or a link suspected without cause, or a withdrawal a last resort.

| | route groups | found by the hold timer | plain BGP | kernel tables | kernel tables and BFD |
| --- | --- | --- | --- | --- | --- |
| daemons, and prefixes | 200, 30,000 | the same | the same | 100, 2,000 | 200, 2,000 |
| hold time, and deadline | 9 s, 14 s | 3 s, 8 s | 9 s, 14 s | 9 s, 14 s | 3 s, 8 s |
| routes advertised and judged | 58 million | 111 million | 46 million | 1.2 million | 5.7 million |
| of those, by group | all | all | none | all | all |
| whole tables judged | 2,914 | 1,665 | 2,838 | 2,473, and 281 kernels' | 1,723, and 592 kernels' |
| 1: looped routes offered | 45 | 67 | 50 | 22 | 63 |
| 2: longest from a lost session to the withdrawal | 9.11 s | 3.11 s | 9.11 s | 8.99 s | 2.96 s |
| 3: longest from the last change to the last UPDATE | 9.35 s | 2.67 s | 10.13 s | 5.40 s | 4.08 s |
| 3: cold start | 0.38 s | 0.63 s | 0.91 s | 3.43 s | 5.78 s |
| 5: restarts | 66 | 64 | 65 | 56 | 58 |
| sessions ended by a fault | 871 | 1,175 | 825 | 521 | 1,252 |
| samples of a cut link, and those still in use | 7,152, 0 | none | 7,499, 0 | 10,707, **5** | none |
| longest that a colleague waited for a backup | 0.11 s | 0.12 s | 0.12 s | 0.11 s | 1.05 s |

Promise 2's longest times are a hold time because campaigns also pause routers and cut one direction only. The
router at the other end then still has its TCP answered, and waits for its hold timer.

```sh
make test-programs
cd build/bin
table="--set-size 6.5 --heavy-tail"
campaign() {   # seed, daemons, prefixes, faults, options
  ./kestrel-lab generate $table --ipv6 0.2 --multi-origin 0.02 --seed $1 --routers $2 --prefixes $3 /tmp/mesh$1
  ./kestrel-history campaign /tmp/mesh$1 /tmp/record$1 --seed $1 --faults $4 --faults-per-round $(($4 / 2)) "${@:5}"
}
usual="--hold 9 --drop-packets"
campaign 511 200 30000 400 $usual
campaign 512 200 30000 400 --hold 3
campaign 513 200 30000 400 $usual --plain 100
campaign 515 100 2000 400 $usual --fib
campaign 524 200 2000 400 --hold 3 --fib --bfd
```

A seed fixes the faults but not the timing. [Earlier campaigns](../history-check.md) are in the journal.
Since the wait for a cut link was limited, every rule has held in 13 more campaigns, seed 515 and 12 fresh ones, though that does not prove why 515 had failed.

### Route servers, `local_as`, leases, blackholes and multipath

About three members in ten have a second AS number, and routers are told to announce and withdraw prefixes and requests for blackholes.
Each of the two [route servers](../../tests/history/README.md#route-servers) has about 60 clients.

| | route servers | the same, plain BGP | multipath |
| --- | --- | --- | --- |
| routes advertised and judged | 90 million | 109 million | 1.5 million |
| of those, by route servers, and with BLACKHOLE | 9.6 million, 18,560 | 17.6 million, 29,941 | none, 1,058 |
| clients' final routes that rightly are not the server's best | 446,676 | 483,552 | |
| kernel routes that share their traffic, and that discard | | | 117,034, 149 |
| commands to announce or withdraw | 583 | 569 | 498 |
| 1: routes offered with a loop by the second number alone, and installed | 96,716, 0 | 97,308, 0 | 2,332, 0 |
| 2: longest from a lost session to the withdrawal, of 14 s | 9.11 s | 9.04 s | 8.85 s |
| 3: longest from the last change to the last UPDATE, and cold start | 8.76 s, 1.41 s | 7.99 s, 1.45 s | 5.35 s, 3.16 s |

```sh
more="$usual --local-as 30 --commands --blackholing"
campaign 516 200 30000 400 $more --route-servers 2
campaign 517 200 30000 400 $more --route-servers 2 --plain 100
campaign 518 100 2000 400 $more --fib --multipath 4
```

### Larger and starved

All have `$usual`, and take 3 to 8 minutes. *Starved* ones have `table="--set-size 2"`, `--round 40`, and a `--daemon` script that
runs `taskset -c 0,1 nice -n 10 kestreld`. A cold start counts from the start of the last daemon, which on the crowded host came 21 s after the first.

| campaign | seed, daemons, prefixes, faults | routes judged | 2: longest after a lost session | 3: last UPDATE, and cold start |
| --- | --- | --- | --- | --- |
| deep provider chains: `--members 80 --shape chain` in `table` | 520, 200, 100,000, 400 | 1,064 million | 9.11 s | 9.04 s, 1.64 s |
| a full table | 521, 40, 900,000, 100 | 391 million | 9.01 s | 5.38 s, 3.48 s |
| a crowded host | 523, 1,000, 30,000, 400 | 435 million | 10.15 s | 7.50 s, 3.91 s |
| starved | 519, 200, 100,000, 400 | 268 million | 9.06 s | 9.96 s, 4.58 s |
| starved, `--plain 100` | 225, 200, 100,000, 400 | 276 million | 10.64 s | 10.76 s, 8.20 s |
| the same | 525 | 245 million | 9.00 s | 6.97 s, 9.02 s |
| starved, a full table | 226, 40, 900,000, 100 | 413 million | 8.98 s | 5.40 s, 7.39 s |
| the same | 526 | 503 million | 8.99 s | 3.97 s, 6.79 s |

### On several machines

One campaign had 80 daemons and 900,000 prefixes of the realistic table on 8 four-core machines, in two sites 40 ms apart with 0.1% loss.
Besides 100 seeded faults, the sites were partitioned for 27 s, one machine was paused for 21 s, and one lost power for 19 s.
The heartbeats showed just those three, and both checkpoints were judged. The time to check limits its size: those machines have room for many more
daemons, and [the lab](machines.md) runs them.

| | |
| --- | --- |
| routes advertised, and whole tables judged | 1,216 million, 1,966 |
| 1: looped routes offered, and installed | 165, 0 |
| 2: longest from a lost session to the withdrawal, of 14 s | 9.11 s |
| 3: longest from the last change to the last UPDATE, and cold start | 8.35 s, 5.88 s |
| 5: restarts, and routes from before one | 27, 0 |
| sessions ended by a fault, and without cause | 402, 0 |
| withdrawals of last resort, and false suspicions | 0, 0 |
| time to run, time to check on 8 cores, and size of the records | 4.5 min, 8 min, 12 GB |

The tests run a small campaign on three network namespaces, through a partition, a pause and a power loss. For real
machines, synchronize their clocks, and mind [that mode's allowances](../../tests/history/README.md#several-hosts). These daemons ran at nice 10.

```sh
./kestrel-lab generate $table --ipv6 0.2 --multi-origin 0.02 --seed 530 --routers 80 --prefixes 900000 mesh
./kestrel-history campaign mesh record $usual --faults 100 --round 120 --seed 530 \
    --hosts LIST --host-index I --start-at T     # on each machine, as root
./kestrel-history check records                  # on a folder with all of them
```

### Known misses

| where | what is known |
| --- | --- |
| the deadlines | they need processor time, and a router that gets too little can miss them. [The benchmarks](machines.md) show how many daemons a core will bear |
| promise 3, starting many daemons on few cores | on [12 small machines](machines.md#other-shapes-and-sizes), 1,000 daemons in the dense shape took **102 s** to start, and 2,400 took **105 and 122 s**. 10,000 on 36 machines had not finished after 240 s. 600 daemons with the real table on 8 cores have taken **61 s** |
| healthy sessions, in those runs | the dense run and one of the two with 2,400 daemons each reset **one** session within a host, whose keepalives were a hold time late. The run with 10,000 reset **7** |
| promise 2, with standard BGP at 75 daemons a core or more | with `--plain`, some routes outlived the deadline [on one machine](exchange.md#runs-that-failed) and [on twelve](machines.md#1000-daemons-tiered). So did some in [a saturated mesh with BIRD](machines.md#a-quarter-of-the-routers-on-bird) |
| promise 3, 400 daemons on one core | three cold starts with 900,000 prefixes, side by side, took **87 to 90 s**, and reset no session. The core is busy throughout, and its speed decides: a slower machine took up to 121 s |
| an own prefix that is removed from its file | it goes once the whole file has been read again, after any reload that is under way. 170,000 prefixes take about 0.1 s of processor time. With 20 daemons a core that reload over and over, the longest wait was 8.6 s, of 14 s |
| false suspicion, on a congested path | a queue that suddenly grows by 0.3 s looks like a cut. Of four runs of 1,000 tiered daemons on those machines, one drew **4** and one **10**, and none reset a session. Some came while a host launched its daemons, and the rest were not traced. Over [one saturated tunnel](../suspect-links.md#congested-paths), 170 daemons drew **3 to 9** |
| healthy sessions, on a collapsed path | with packets of 60 KB, that tunnel dropped up to a quarter of them for 20 s, and **14 to 22** of 1,275 sessions reached their hold time in each of four runs. With 9 KB, none did |
| a cut soon after a lost carrier | a session that had connected just as its carrier returned was cut 1.7 s after it was established. One end suspected the link in 0.3 s, and the other only after **5.5 s**. Its routes still went by the deadline. A delayed handshake does leave TCP with an estimate of seconds, and [the wait](../../docs/links.md#when-a-link-is-suspect) now takes at most 2 s of that. The record does not show the estimate, so the cause is not proved |
| false suspicion, of a neighbor without BFD | one link was suspect for 1.8 s, at a load average of 1,100, while its far end got no processor for 1.5 s. Probably that process was stopped while it held its socket's lock, so that its kernel did not acknowledge |
| a backup's return, with `[fib]` | a route is not announced until the kernel has it, and a kernel that other programs keep busy can take seconds. A colleague once waited 3.3 s |
