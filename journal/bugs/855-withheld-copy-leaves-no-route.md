# A reflector withholds its only route from a client that has none (open)

**Found by:** a model testing the core. It is a regression of [the rule on ghosts](new-mutual-clients-hunt-dead-paths.md).

**How it shows:** A border withdraws a prefix from the top reflector, but still sends it to a regional one. Another regional reflector then loses its own route, and has none for 7.4 s, while the top reflector uses the working copy.

**Cause:** `depends_on_us()` lets a ghost through only to a client that still holds a path from us. This client's path was withdrawn while it had a route of its own.

**Attempts:** Both were built, and both pass the test. The table has the loss of 10,000 prefixes among twelve mutual clients, on three busy cores.

| a client that offers us nothing gets the ghost | seconds until all were clean | CPU-seconds |
| --- | --- | --- |
| if it holds a path from us, as today | 5.6, 4.7, 4.9 | 12, 13, 14 |
| always | 13.4, 14.1 | 40, 41 |
| also if the route in use was reflected only once | 5.9, 7.4, 5.7 | 15, 21, 16 |

The first attempt brings the hunt back, since in a hunt most clients hold nothing and offer nothing.
The second, [which is kept as a patch](../experiments/first-copies-are-not-withheld.patch), takes about 30% more processor time, and by its rule leaves the gap in deeper hierarchies.
It was not run at the 50,000 prefixes at which hunts have broken promise 3, so it was not adopted.

**Test:** `tests/system/add_path/test_withheld_copy_leaves_no_route.py`, which is marked.
