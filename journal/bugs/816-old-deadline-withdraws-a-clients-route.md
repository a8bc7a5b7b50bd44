# An old deadline withdrew a route server's route (open)

**Found by:** the simulator, with `--reloads --route-server` and seed 8100015000. It fails alike at 0b9a948f.

**How it showed:** A route server with `[fib]` began to originate a prefix, just as a client's route for it changed. Another client got a withdrawal of last resort at once, while the new route waited for the kernel.

**Cause:** `Outbox::outdate_clients` makes clients owed a row without `Waits::start_deadline`, which every other such change calls. When the installed route then changed too, the row had stale holders, so it kept a deadline that had long passed.

**Attempt:** [The patch](../experiments/clients-start-a-deadline.patch) adds the call. With it that seed passes, and so did 1,000 fresh seeds of `--route-server`.
It is not applied, since it was not tried on real daemons. It adds work to each change of a client's route, which was not measured, and it names the installed route where a client may hold another, which might delay a withdrawal.

**Test:** `test_a_client_is_not_withdrawn_a_route_with_time_to_spare` in `tests/system/deadlines/test_open_simulator_seeds.py`, which is marked.
