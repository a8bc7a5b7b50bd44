# `--clean-kernel` missed a crashed daemon that had only own prefixes

**Found by.** A model testing the kernel's table.

**How it showed.** After a crash and an edit of `protocol`, or with a broken file, the `unreachable` routes stayed.

**Cause.** An abandoned table was found only by routes on nexthop objects.

**Fix.** It is also found by the metric of our own prefixes, if no daemon holds that table and protocol.

**Test.** `tests/system/kernel/test_clean_kernel_misses_dead_ends.py`.

**Cost.** `--clean-kernel` always lists the routes.
