# A refused upgrade froze routing for 2 s, and a lease ran out

**Found by.** A model testing the connectors and the operator's tools.

**How it showed.** With the MRT log's disk stalled, `upgrade` was refused, and a route with a lease of 2 s was withdrawn although it was renewed three times a second.

**Cause.** The routing thread waited 2 s for the disk before it refused. Only an upgrade that went ahead extended the leases by its pause.

**Fix.** An upgrade first lets the log catch up while routing goes on, as part of its wait for a calm moment. The 2 s then count from the start of the write that has stalled, so they are usually over. Any refusal extends the leases by the time that its step took.

**Test.** `tests/system/restarts/test_refused_upgrade_ends_a_lease.py`.

**Cost.** A collector that is always writing begins its upgrade up to 3 s later. A disk that stalls in the very last write still pauses routing for 2 s.
