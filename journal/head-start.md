# A head start on a cut link

Head starts and storms have since given way to [deadlines](schedule.md).

A partition of the whole exchange without BFD needs some 130 million withdrawals of a row, and promise 2
gives them 5 s. [Holding announcements back](pacing.md#when-a-storm-ends) left under a second to spare on
small machines, and one slow machine missed by 3.5 s.

**Shipped:** a router that runs late withdraws a session's routes in the last quarter of its hold time, if TCP
confirms that the link is cut. docs/limits.md has the exact rule.

## How the problem showed

Counters in every daemon, by half seconds, showed where the time went. Idle sessions expire from 6 s on, but
under churn the busy ones, which carry the full tables, all expire at 9 s. In between, the processors were
saturated with 15 to 20 million announcements, many of which moved routes onto links that were dead as well. After
9 s the profile was flat: finding the prefixes took 29%, the kernel 22%, and no function more than 8%. Tuning
might have saved a fifth of 5 s. The wasted 3 s were worth more.

Silence alone cannot tell a cut from a starved neighbor, whose keepalives have been 4.9 s late. TCP can: a
starved or paused neighbor's kernel still acknowledges.

## The options

[head-start.patch](experiments/pacing/head-start.patch) adds the counters and the variants to a5b2837. Each
figure is one partition of 2,400 daemons with churn, on 9 cores of a family 26 machine whose speed drifted by a
tenth. They are the seconds until the dead routes have left the neighbors of the routers that lost a session.

| who withdraws early | half of them | 99% | the last | clean |
| --- | --- | --- | --- | --- |
| nobody | 11.4, 11.4 | 14.7, 16.0 | 17.4, 18.3 | 20.1, 20.2 |
| nobody, and one change may wait 8 s | 11.5 | 14.8 | 18.2 | 19.9 |
| every router | 8.8 to 8.9 (3) | 12.5 to 13.0 | 12.7 to 15.9 | 17.2 to 17.6 |
| a swamped one | 9.4 to 10.3 (3) | 13.3 to 13.8 | 14.9 to 16.7 | 18.1 to 18.3 |
| that, or one with a heavy loss in the last 2 s | 9.2, 9.3 | 12.3, 14.0 | 14.1, 16.2 | 16.0, 18.0 |
| that, or one 15 ms late | 8.9, 9.0 | 12.9, 13.3 | 15.5, 15.9 | 17.2, 17.8 |
| **that, or one 50 ms late** | 8.9 to 9.3 (4) | 11.9 to 13.2 | 12.1 to 16.4 | 16.2 to 18.3 |

Lateness is as good a trigger as none at all, and leaves a router with time to spare exactly as RFC 4271
describes it. That matters, because the head start has a price: a single-homed customer is sent a withdrawal
and later an announcement, where it would have kept a route whose packets follow the backup.

The counters on 26 machines, with the head start switched on and off in turn at 3b9a9fe, are in
version-0.2/machines.md.

Two other forms were not built:

- **Ending the session early** is the least code, and would move traffic sooner. But it shortens a negotiated hold
  time exactly when the router is overloaded, and a mistake costs two full tables.
- **Making the routes ineligible** would install the backup and withdraw nothing needlessly. But it touches
  the decision and the kernel table, and changes what the hold time means for forwarding.

## What failed

- **Reading withdrawals first.** A late router read a socket up to eight times in a turn while it brought
  mostly withdrawals. On 7 cores the last route went after 18.2 to 18.7 s (3), against 18.3 to 18.9 s (3).
- **Longer waits** of 8 or 9 s for one change, on 7 cores: 13.5, 18.3 and 18.6 s, against 17.3 to 18.8 s (3).
- **The first version** walked the table in the smallest slices, since a cut link brings no input to enlarge
  them. The simulator found routers that took over 3 s to finish. A slice now grows with the turn's lateness.

## What is left

The last percent is all or nothing. It lies at edge routers with three to five sessions, to which the lab gives
a fifth of a hub's share of the processors. If they have not read their withdrawals by the time that the hubs
announce again, they finish only when everyone does, 4 s later. Hubs could wait for them, but then a slow reader
would delay the others. So at 270 daemons a core the promise still fails in about half the partitions.

## One limit for all the waits

The independent check found a route withheld for 10.2 s in spite of a backup: two waits of 5 s had followed each
other. Each storm had its own 8 s, and a lull of one hold began a new storm. A head start would have added a
third wait. They now share the 8 s unless 2 s lie between them, which is time for an ordinary hold and for the
announcements. A mark on each row would be exact, but a router cannot tell a row that has waited from one that
a slow neighbor has yet to read.

The first version used one clock for a storm and for the shared limit, and was wrong twice. A stall of 2 s counted as
rest although nothing had been sent, and a storm that began during the rest could never swamp the router.

## The lab's search

The lab looks for late routes by reading tables from the deadline on. With one table a core at a time, it
reported none for a partition that the counters put at 17.5 s. Reading all tables at once found 65,000 and
129,000 in the two runs on 9 cores, but still missed a thin tail that ended at 15.9 s. A starved daemon lists its
table no faster than it reads withdrawals. The report therefore says how long the search took.
