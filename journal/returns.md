# A link's return

## The problem

A link that had been cut for a few seconds came back 1.6 to 1.9 s after it healed. One second of that was a fixed wait, in case the neighbor had withdrawals still to resend. After a loss of carrier, nothing was done until the next call, up to 2 s later.

All figures are from three cores of a busy virtual machine, with a namespace for each router and Ethernet links with real delay. The mesh has 24 routers and 1 to 40 ms each way.

## What each change gains

| change | case | before, s | after, s |
| --- | --- | --- | --- |
| SYNC ends the wait | a link in the mesh, until the last route; 3 rounds | 1.79 (1.55–1.97) | 1.09 (0.45–1.84) alone, and 0.94 (0.35–1.07) with quick BFD |
| the same | a carrier's 21 links; 3 rounds | 1.90 (1.83–2.17) | 1.11 (1.08–1.12), and no bystander lost a packet |
| a carrier's return starts the calls | one link of 10 ms, until the session is up; mean of 10 | 1.51 (0.54–2.21) | 0.53 (0.07–1.07) |
| the first BFD packet starts them | the same with `bfd = true` and a silent cut; mean of 50 | 0.36 | 0.33 |
| the same, with one passive end | mean of 24 | 0.50 | 0.48 |

The last change gains nothing on Ethernet. There the first packet to pass is an ARP request, and its answer releases the waiting SYN along with BFD. A routed path, where the two have separate timers, was not measured.

SYNC needs no new record or feature bit. An earlier Kestrel ignores it on eBGP, and the old wait then ends the suspicion. That wait also serves other makes and a paused neighbor, so it could not be deleted.
We ask when our TCP is answered, and not when the link becomes suspect. In a one-way cut the earlier question would be answered at once, ahead of the withdrawals that it is about.

## What failed

The first version called three times in 0.5 s, and three returns of twelve took 2.2 to 2.6 s. The likely cause is an ARP request from during the cut, whose failure takes with it every SYN that waits, the third and patient one too. With five calls in a second, the slowest of ten took 1.07 s.

## Why 0.6 s is missed

While the session survives, both ends' TCP must resend, and each does so once a second. `TCP_RTO_MAX_MS` goes no lower. So the later of the two comes up to a second after the link heals. These ways around that were considered, and none was built.

| option | why not |
| --- | --- |
| a window probe, which Linux sends on request | its answer acknowledges nothing new, so the lost segment still waits for its timer |
| shorten the timer through `TCP_USER_TIMEOUT` | [the same value ends the connection](back-off.md) |
| a new connection | every blip would send the whole table again |
| confirm the return in BFD | BFD that is down sends once a second too, and the withdrawals still need TCP |

After a long cut the session is gone, and ARP's one request a second sets the same limit: a member's return took 0.6 to 1.05 s before and after.
