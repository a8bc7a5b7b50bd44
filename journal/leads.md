# Leads

Models that tested the daemon or read a fix left these. None has been reproduced, unless it says so.

## Sessions and links

- A carrier that bounces while its first report is being read may be missed.
- On Linux 6.1, [only some system tests have run](linux-6.1.md), and none with a full table.
- VRFs are untested.
- An IPv6 route whose `expires` has passed is used for next hops until Linux collects it (seen).
- BIRD's kernel metric is 32 like ours, so a prefix that both install may be refused.

## Policy and reloads

- A ninth overlapping change of export policy still sends the whole table again.
- `ecmp_set_of` and `precedence_of` are quadratic in the offers.

## The checks

- The simulator's own link always skips dead routes, which is not Linux's default.
- Two seeds with `--behind` [were not traced](bugs/003-monitor-false-alarms.md#fresh-seeds), and that option has had few seeds.
