# Leads

Models that tested the daemon or read a fix left these. None has been reproduced, unless it says so.

## Sessions and links

- On a kernel as old as 6.1, a carrier that bounces while its first report is being read may be missed. Later ones report a pending change when the driver is asked.
- On a crowded host, the routers' rests of up to 0.5 s in a partition may add up along a chain.
- On Linux 6.1, [only some system tests have run](linux-6.1.md), and none with a full table.
- VRFs, bonds, VLANs, GRE and WireGuard are untested, and so is `skip_notify_on_dev_down`.
- The models that tried to break the fixes did not try IPv6 on a link without it, the pooled next hops of a range, the listeners of neighbors at one address, or route-server clients that are Kestrels with BFD.

## The kernel's table

- BIRD's kernel metric is 32 like ours, so an IPv4 prefix that both install in one table is refused, as [the manual says](../docs/forwarding.md#what-neighbors-are-told).
- A best route that is refused for a neighbor's sake withdraws its prefix, even if a second offer would be allowed.
- On Linux 6.1, `source` may lapse on IPv6 routes once the route that made a nexthop object's cached entry is withdrawn.
- Losing 40,000 IPv6 routes without a backup rewrote the other 200,000, for 1.5 s of processor time where it had been 0.3 (seen once).
- Each change of a host route costs the routing thread about 10 ms with 40,000 host routes, or 22 ms with 500,000 own prefixes (seen).

## Policy and reloads

- A ninth overlapping change of export policy still sends the whole table again.
- `ecmp_set_of` and `precedence_of` are quadratic in the offers.

## Memory

- Each answer that allocates 512 KiB in all wipes the guard's charges, so slow growth under frequent polling may go unexplained until the last quarter of the margin.
- While a large work is stuck, as on a frozen disk, each alarm sleeps 0.5 s on the routing thread.
- Worklists' scratch space does not count spare heap, so it may stay small after a neighbor was closed for memory.

## The checks

- The simulator's own link always skips dead routes, which is not Linux's default.
- The lab once blamed a session between two BIRDs for a reset, as it came back on a crowded host. Both last logged a collision, and the logs are lost. The lab excuses only a collision that ends within 2 s,
  and BIRD has been seen to take 1.3 s, so the verdict may be false. Ten resets of a member among 40 BIRDs did not show it again.
- Two seeds with `--behind` [were not traced](bugs/003-monitor-false-alarms.md#fresh-seeds), and that option has had few seeds.
