# Following the host

## A slow kernel

0.1.0 withdrew whatever had waited for the kernel for 1 to 2 s. Now the kernel's table has no timer: a waiting row is
subject to the output stage's deadline for promise 2, like any other late replacement. A first version gave the kernel's table
deadlines of its own, and was dropped, since it decided the same thing in a second place.

`python3 -m forwarding withdrawal`: the preferred provider withdraws 900,000 routes by UPDATEs. These are all the runs, on 32
cores with a load of 170 to 770.

| | most routes missing at a customer | seconds until all are replaced |
| --- | --- | --- |
| 0.1.0 | 444,832; 354,720; 405,408 | 4.3, 3.5, 3.6 |
| now | 0; **231,328**; 0; 0; 0; 0 | 3.7, **14.7**, 5.1, 8.9, 8.2, 3.5 |

In the bold run the replacements outlasted promise 2's 14 s, while labs in other namespaces competed for the kernel's one
lock. That is the last resort. Not built: failing over in one request when a neighbor's last route goes. It would win this benchmark,
but a real provider that loses its upstream keeps its own and its customers' routes.

## Routes that overlap our own links

| option | why not |
| --- | --- |
| a metric above every connected subnet's | operators choose theirs freely, and it does nothing about longer prefixes |
| a host route for each neighbor | more routes to own, on links that others manage |
| reject everything inside a connected subnet | loses servers' anycast addresses |
| **leave out only the subnet itself, and what holds a neighbor** | chosen. A longer prefix on a LAN without neighbors is still installed, as in 0.1.0 |

## Next hops that Linux refuses

Broadcast, anycast and local addresses are known from the kernel's local table, so such an offer never wins. Any other
refusal makes the gateway unresolvable, while the old route stays in the kernel. The retry is a throwaway nexthop object.
Retrying with the real route would let the bad offer win for a moment each time.

All gateways are written `onlink`. Kestrel has resolved them already, and the kernel's own search fails on a device route of
global scope.

## Listings

Linux drops some IPv4 routes without a notification, so an address's removal still starts a listing. Notifications are now
applied meanwhile, and again to its result. Two sockets, one for links and one for routes, would lose the order between them.

An address on the loopback starts none, unless a route has it as its source. Each flip of an anycast address had read the
whole table again, beside the routing thread. With the router on one core, following it took 8 ms, against BIRD's 4.5,
of which about 4 were the benchmark's own: it started `ip`, and polled. It now takes 0.6 ms. An address on a dummy link still starts a
listing, since a link's first and last address change multipath routes in ways that the view cannot see.

With 900,000 kernel routes and a listing under way, a lost carrier reached a customer as a withdrawal after 1,441, 220, 105,
99 and 109 ms. 0.1.0 took 2,896, 1,214, 1,172, 1,051 and 1,511 ms. The load was 300 to 700.

## Nexthop objects of two daemons

An object names no table, and a backup that no route uses yet looks like a leftover. So each daemon locks a range of ids. A range computed
from the table alone is not enough: there are 1,000 ranges, and tables 1000 and 2000 would share one.

## The random test

`KESTREL_HOST_SEEDS=100` runs `test_host_at_random.py` with 100 seeds. With `[fib]`, the first 24 found one fault that the written cases had
missed: a multipath route keeps listing a dead path. After the fix all 100 passed.
