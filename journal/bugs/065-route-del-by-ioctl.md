# A route deleted with `route del` was never written again

**Found by.** A model testing the kernel's table.

**How it showed.** The kernel lacked the route after 65 s, while it stayed announced.

**Cause.** The socket filter dropped every removal of our routes from port 0, as the kernel's own. An ioctl's notification is the
same, byte for byte.

**Fix.** Those notifications go to a socket for each family, which is read at most ten times a second and may overflow. Each route that is
read is written again. Two seconds after an overflow, all routes of that family are written again, behind all other work.

**Test.** `tests/system/kernel/test_route_del_by_ioctl.py`.

**Cost.** Two more socket filters run for each route written. Linux reports each IPv6 route that goes with its object, so losing some hundred of
those at once now costs a write for each IPv6 route that is left. It reports no such IPv4 routes.

**Failed attempts.** At first everything was written again only if a sampled route's object was still in use, as the flood was then not the kernel's.
One `route del` amid a flood of the kernel's was still missed, in either family (`test_route_del_amid_a_flood_of_the_kernels`).
