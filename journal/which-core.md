# Which core to keep

## The problem

The work after c543695c replaced the core, but CI refused it three times, each time for one test. One of its benchmarks had also gone badly, for no known reason.
Every fix would have to be made twice if both cores stayed. The rule was to keep the new one unless it breaks promises in more runs of the dense mesh.

That work's commits are lost, and only their last tree was recovered, as 25b9b02d. So the hashes between c543695c and it, such as 9b625a38, name nothing in this repository.

## The runs

Each of three fresh seeds ran on 8 cores of its own, with one commit after the other. The three ran side by side on 32 cores, whose last 8 were compiling and testing.

```sh
kestrel-lab generate mesh --routers 1000 --shape dense --multi-origin 0.02 --prefixes 900000 --set-size 6.5 --heavy-tail \
    --ipv6 0.2 --churn 10 --churn-seconds 4 --cut small,carrier,large,partition,withdrawal --seed SEED
taskset -c 0-7 kestrel-lab run mesh --timeout 120
```

Times are seconds until clean. Promise 5 was not exercised.

| seed | commit | cold start | slowest cut | partition | heal | last resorts | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51001 | c543695c | 52.6 | 13.9 | 21.1 | 19.4 | 112 | held |
| 51001 | 25b9b02d | 33.8 | 2.2 | 6.0 | 6.9 | 0 | held, but **4 sessions were reset** |
| 51002 | c543695c | 43.4 | 16.5 | 21.8 | 17.5 | 6,169 | **promise 2 broken**, 275 times |
| 51002 | 25b9b02d | 43.2 | 2.3 | 5.8 | 8.3 | 0 | held |
| 51003 | c543695c | 50.2 | 10.6 | 17.9 | 20.4 | 6 | held |
| 51003 | 25b9b02d | 27.2 | 3.8 | 11.5 | 10.2 | 0 | held |

Each failed one run of three, so the new core stays.

## The four resets

They were all at one router, in the cold start. By its log, it did nothing for the 10 s after it started, but it had sent its OPENs.
Its neighbors were in OpenConfirm, where the hold time of 9 s already counts, and none of them had reached Established.
The thread that sends late keepalives could not help, since the router had not yet read the neighbors' OPENs. [Bug 561](bugs/561-starved-handshake.md) has the fix.
