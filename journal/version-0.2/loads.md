# The hard loads, version 0.2.0

[tests/system](../../tests/system) checks these from outside, at a size that suits CI. For the full
sizes:

```sh
/usr/bin/python3 -m pytest --full-size -rP tests/system/test_hard_loads.py tests/system/test_backpressure.py
```

One run of each, with version 0.2.0 on a virtual machine with 32 cores that had other work too:

| load | result |
| --- | --- |
| [restarting-neighbors](../../scenarios/restarting-neighbors): a router with 900,000 prefixes and a hold time of 3 s, whose 40 neighbors restart in turn and then all at once | no healthy session reset. The latest keepalive of any router was 13 ms late |
| [edge-withdrawal](../../scenarios/edge-withdrawal): one prefix leaves a mesh of 1,000 daemons | 2,043 UPDATEs, which is the floor of one for each session that carried it |
| a neighbor reads a tenth of 180 kB/s of skewed changes to 900,000 prefixes, for ten minutes ([slow-reader](../../scenarios/slow-reader) is a miniature) | it fell 646,553 prefixes behind, stayed up, and ended with exactly the right table. The median delay to another neighbor was 10.7 ms before and at worst 10.9 ms during, mostly the test's own. Memory, every two minutes: 70.6, 75.9, 76.6, 77.8, 78.6 and 79.0 MiB |
| 12,000,000 new prefixes in 3,000,000 new attribute sets, each later withdrawn, over six minutes | 3.9 to 4.4 MiB from the second tenth to the last |
