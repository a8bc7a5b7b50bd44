# Leads about policy and tools that showed no fault of ours

**Found by.** Leads from reading the code.

**How it showed.** A rule that adds `OUR_ASN:1:1` is refused as the file is read. A customer listed with `0.0.0.0/0 le 24` can
blackhole `0.0.0.0/1`, but its list lets it announce that prefix and drop the traffic itself. Under a limit of 64 MiB, a cache of
200,000 records beside one of 1 or 3 million had its records within 10 s and kept them for 70 s, in three runs. A masked unit
failed neither an upgrade nor a removal. bgpq4 1.9 does drop `13.0.0.0/23^24`, with no word on either stream.

**Cause.** bgpq4 reports neither that entry nor a nested set that is gone, and either leaves the list shorter, never wider. A
nested set that is gone looks like one that its owner has deleted.

**Fix.** None, but for [the dropped entry](260-range-of-one-length.md). The manual names the other case.

**Test.** None; all but the first and the nested set were tried once on real programs.

**Cost.** None.
