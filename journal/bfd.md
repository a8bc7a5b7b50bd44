# BFD

**The problem.** Three missed packets at 300 ms end a session, and table work, or a host with 75 busy
daemons a core, can hold a thread for longer. Each false alarm makes more table work.
This is about `bfd = true`; [default BFD](suspect-links.md) ends no session.

## No false alarms

BFD has its own thread. It notes the time, empties its sockets, and only then judges silence as of that
time, so lateness of its own never looks like the neighbor's. If it slept through a whole interval it
waits one more, once, since the neighbor may share the stall. That leaves sending on time.

**A short time slice.** From Linux 6.12 any thread may ask for one, and then runs first when it wakes.
One daemon shared a core with busy loops for 30 s; gaps between its packets should be 225 to 270 ms:

| busy loops | default slice: median / longest, ms | 100 microseconds |
| --- | --- | --- |
| 75 | 248 / 306 | 240 / 269 |
| 300 | 268 / 372 | 243 / 268 |

That looked like enough, and was not. The real test is a cold start of 2,400 daemons with 14,400 session
ends on 32 cores (`kestrel-lab generate DIR --routers 2400 --prefixes 100000 --cut carrier`, run with
`--bfd`, beside other heavy work):

| design | sessions reset without cause, each run |
| --- | --- |
| short slice; messages posted under a mutex | 117 |
| and mailboxes of atomics: no lock, no allocation | 7, 60 |
| and a larger weight than the main thread | 0 with the privilege, 0 without |

Two more runs of the last were cut off by a 42 s limit, one before any check and one after two clean ones.

In the first, single daemons fell silent just after a session opened, most likely because the main
thread woke the BFD thread while holding the mutex, lost its processor, and kept the lock for seconds. In the second, 60 resets came from two hubs with 40 sessions. A short slice says when a thread
runs, not how much, and an equal share among a hundred threads is about what 40 sessions use. So the
thread takes nice -20, or without the privilege lowers the main thread by 10. Under a service manager,
nice counts only within the service's own control group.

## Which failures count

At first any fall from Up ended the BGP session, which ended *new* sessions for old reasons: the timer
of a 0.7 s loss of carrier, the first packet of a restarted daemon, and FRR, which says Down just as BGP
comes up. Now BFD restarts, by way of AdminDown, whenever its BGP session ends, and a neighbor's Down is
not acted on in a session's first second. Starting BFD only after BGP would have been simpler, but
deadlocks with a neighbor that waits for BFD first.

## Single-hop or multihop

Whether a session is multihop depends on the neighbor's configuration, not only on the network. An
option would be one more thing to get wrong, so Kestrel listens on both ports and answers in the kind
that it hears. A packet from afar cannot touch a running single-hop session.

## Never stop a session that another make depends on

RFC 5882 says that AdminDown ends no BGP session. Turning BFD off under BIRD 2.0.12 and FRR 8.4.4 showed that both reset BGP all the same. So a reload now
changes times by a Poll, where it used to start a new session.

The same finding ruled out the plain answer to a second daemon on our port, which is to notice it sooner and say AdminDown. That serves between Kestrels. For another make we
keep the session on sockets connected to that neighbor, which Linux prefers to the newcomer's. Having such sockets all the time would need no detection, but would
multiply the sockets on BFD's ports by the number of neighbors. So default BFD instead holds back its Down until the main thread has looked for a rival, for 3 s at most.
