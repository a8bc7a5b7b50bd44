# Leads

Models that tested the daemon or read a fix left these. None has been reproduced, unless it says so.

## Sessions and links

- A carrier that bounces while its first report is being read may be missed.
- On a crowded host, the routers' rests of up to 0.5 s in a partition may add up along a chain.
- On Linux 6.1, [only some system tests have run](linux-6.1.md), and none with a full table.
- VRFs, bonds, VLANs and WireGuard are untested, and so is `skip_notify_on_dev_down`.
- A route that changes while a session opens may leave `direct_link` stale, so that the wrong carrier counts.
- The models that tried to break the fixes did not try IPv6 on a link without it, the pooled next hops of a range, the listeners of neighbors at one address, or route-server clients that are Kestrels with BFD.

## The kernel's table

- An IPv6 route whose `expires` has passed is used for next hops until Linux collects it (seen).
- BIRD's kernel metric is 32 like ours, so a prefix that both install may be refused.
- A wide device route, such as `fd00::/8 dev tun0`, may beat a link-local next hop.
- A blackhole request behind a host route with a better metric may be reported as discarding while it forwards.
- Losing 40,000 IPv6 routes without a backup rewrote the other 200,000, for 1.5 s of processor time where it had been 0.3 (seen once).
- Each change of a host route costs the routing thread about 10 ms with 40,000 host routes, or 22 ms with 500,000 own prefixes (seen).

## Policy and reloads

- A ninth overlapping change of export policy still sends the whole table again.
- `ecmp_set_of` and `precedence_of` are quadratic in the offers.
- `announce`, just after a `reload` that took the prefix out of a long `originate_file`, was refused with "the file originates" (seen once).

## The checks

- The simulator's own link always skips dead routes, which is not Linux's default.
- Two seeds with `--behind` [were not traced](bugs/003-monitor-false-alarms.md#fresh-seeds), and that option has had few seeds.
