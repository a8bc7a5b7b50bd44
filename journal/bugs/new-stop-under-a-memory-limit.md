# A stop under a memory limit aborted, and left the routes in the kernel

**Found by.** A model testing memory limits.

**How it showed.** A router with 400,000 routes and 12 MiB to spare ran well, and aborted at SIGTERM.

**Cause.** The sweep kept the names of up to 30,000 routes for each nexthop object, in case the object proved too small to be worth a walk of the table.
Latches spread a table over 20 or more objects, so it kept nearly every name, and then used none.

**Fix.** The first listing only counts. Large objects are removed with their routes. If any routes remain, a second listing removes them by name, 32,768 at a time.
So the names take under 1 MB for any table.

**Test.** `tests/system/kernel/test_stop_under_a_memory_limit.py`.

**Cost.** One more listing, of what the large objects left, when there are small ones.

**Not tried.** Freeing the routing table first would not help `--clean-kernel`, or a start after a crash. Removing each route as it is listed needs no memory,
but Linux then walks its IPv6 table from the root for each part of the listing.
