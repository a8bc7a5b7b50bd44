# `--check` passed two files that could not start

**Found by:** a model testing the daemon, by reading.

**How it showed:** A control socket's path that ends in a slash, and a `password` on the range `::ffff:0:0/96`, passed `--check`. The daemon then failed to start.

**Cause:** Only the kernel refused them. It cannot bind a socket to a folder's name, and takes a mapped address for IPv4, whose prefixes end at 32 bits.

**Fix:** The configuration's reader refuses both, so `plan` and a reload do too.

**Test:** Two cases in `tests/unit/config_file/load_test.cpp`. Both fail when the fix is taken out.

**Cost:** None is known.
