# One member's route set made `kestrel-members` fill the host's memory

**Found by.** A model testing the connectors.

**How it showed.** A route set held `0.0.0.0/0^+`, and bgpq4 had 67 GB after five minutes. `2a00:1::/32^+` is worse, and is plain RPSL.

**Cause.** bgpq4 stores each prefix of a range before it aggregates them, and only its time was limited.

**Fix.** Each query runs under `prlimit`, with 1 GiB of data. A route set is first tried with 200 MiB, which is about a million prefixes. If that fails it is asked for again with the full limit.
If bgpq4's trace shows a range of over 16 lengths that ends beyond /24 or /48, the second query ends at that length, with a warning. If that fails too, the member keeps its old lists.
Always passing `-m` was dropped on paper. It would take away the /25s and /32s that members list today, and `::/0^+` would still fill the memory.

**Test.** `tests/system/operations/test_members_wide_ranges.py`, with the real bgpq4.

**Cost.** A route set whose query fails is asked for twice. A set of over about four million prefixes now fails; that number is an estimate.
