# Listings and dumps killed a limited daemon (bugs 283 and 288)

**Found by.** A model testing the daemon under stress.

**How it showed.** The seventh unfinished `show routes` ended the daemon, and so did one `dump mrt` of 64 prefixes with 20 routes of 60 KB each.

**Cause.** Each listing kept its own 8 to 12 MiB of routes' ages. A dump spells out a whole page at once. Only the reading of a request could be
refused for memory.

**Fix.** Listings share one copy of the ages. Every command that only reads, each slice of a `plan` and each scrape of the metrics runs under
`run_if_memory_allows`, and ends with an error if it does not fit.

**Test.** `tests/system/stress/test_listings_pass_memory_guard.py`. Both cases failed before. The scrape is in `test_readers_near_the_memory_limit.py`.

**Cost.** That dump is refused, though a prefix at a time would fit.
