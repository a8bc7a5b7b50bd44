# Growth to 10,000 routers, simulated

*These figures are of version 0.2.0 (commit 5153fae), which had [route groups](../route-groups.md) and held every backup on a timer.*

The [simulator](../../tests/sim/README.md) runs the real routers on the lab's tiered topology, and follows one
prefix from the edge. Times are virtual, so they do not depend on the machine. They count the
network and the pacing, but not the work on a full table.

```sh
make test-programs
build/bin/kestrel-sim study --routers 10000 --trials 5  # add --delay 40 for slow links
```

That takes a few minutes. Settings are the defaults, with BFD and route groups. `--shape` and `--lag` give other topologies and busy hosts.

| event | what happens |
| --- | --- |
| withdrawal | the origin withdraws the prefix |
| link | an external link on a random router's path is cut, and both ends know at once |
| cut | all the origin's links go silent, and its neighbors suspect them one by one |

The *floor* is one UPDATE on each session that carried the route. An announcement or withdrawal by name counts as one.
A time runs from the event to the
last route change anywhere. *Router-seconds lost* adds up how long each router's packets would have
been lost although a backup existed. Times are the median of five trials and the rest are means,
with the worst trial in brackets. Five trials are few for the link, whose cost depends on which one fails.

## Links of up to 0.2 ms

| routers | floor | withdrawal: over the floor | ms | link: UPDATEs | ms | router-seconds lost | cut: over the floor | ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 260 | 1.00 (1.00) | 2 (2) | 93 | 110 (222) | 0.3 | 1.21 (1.41) | 433 (462) |
| 300 | 620 | 1.00 (1.00) | 3 (3) | 74 | 111 (111) | 0.5 | 1.55 (2.12) | 396 (455) |
| 1,000 | 2,072 | 1.00 (1.00) | 4 (5) | 238 | 111 (222) | 0.6 | 1.66 (2.37) | 424 (461) |
| 3,000 | 6,156 | 1.00 (1.00) | 5 (5) | 3,319 | 222 (223) | 18.1 | 1.60 (1.71) | 443 (455) |
| 10,000 | 19,270 | 1.00 (1.00) | 7 (8) | 6,655 | 112 (224) | 52.1 | 1.30 (1.77) | 400 (465) |

## Links of 4 to 40 ms

| routers | floor | withdrawal: over the floor | ms | link: UPDATEs | ms | router-seconds lost | cut: over the floor | ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 260 | 1.00 (1.00) | 222 (235) | 87 | 213 (353) | 0.5 | 1.21 (1.71) | 736 (810) |
| 300 | 620 | 1.02 (1.05) | 289 (364) | 80 | 201 (376) | 1.7 | 1.17 (1.50) | 793 (836) |
| 1,000 | 2,072 | 1.06 (1.10) | 446 (473) | 243 | 342 (638) | 2.6 | 1.38 (1.77) | 883 (953) |
| 3,000 | 6,156 | 1.07 (1.14) | 456 (479) | 3,785 | 565 (717) | 109.8 | 1.81 (2.32) | 957 (1,109) |
| 10,000 | 19,270 | 1.85 (2.60) | 693 (907) | 7,598 | 339 (892) | 297.5 | 1.94 (3.84) | 1,240 (1,461) |

With links of 2 to 20 ms, a withdrawal costs 1.03 (1.09) times the floor among 1,000 routers, and 1.07 (1.24) among 2,400.

## Reading them

- UPDATEs grow in step with the routers, at about two a router for a withdrawal. Repair grows only
  with the depth of the mesh.
- A link's repair on a LAN is one or two holds of 110 ms.
- With slow links and 10,000 routers, the withdrawal outlasts some holds, and costs nearly twice the floor.
- A silent cut costs more than a withdrawal because, until the last link is suspect, the routes
  through the other links look alive.

[journal/pacing.md](../pacing.md) compares the ways of pacing.
