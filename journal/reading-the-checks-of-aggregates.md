# Reading the checks that aggregates changed

| check | verdict |
| --- | --- |
| `Monitor::check_kernel` | It was too loose: an own prefix inside any router's aggregate could keep any kernel route for good. Now, at convergence, only its `unreachable` route may be missing. At the moment of its announcement it is still excused: requiring as much there failed seed 6 with `--features` and with `--route-server`, since a prefix that is left to a customer's wider route is announced before its last learned route has left the kernel. Without `--aggregates` it is as before. |
| `monitor_aggregates.cpp`, and `may_go` in `reference.cpp` | They read from the router whether a prefix is hidden, so a campaign cannot see a gap between an aggregate and its parts. At convergence `check_hiding` compares that with the model's own answer, both ways, and no aggregate may still be leaving. `RandomHiding` checks the order from the provider's messages alone. Routers without aggregates are judged as before. |
| `review_aggregates` | A change of what is hidden restarts the deadlines as a reload does, but only at a router that has had `hide_specifics`. `LostAggregate` checks the deadline of an aggregate's loss. |
| `test_unreachable_hides_source_table.py` | It is as strict as before. It waited for a kernel route that no longer exists, and now waits for the customer's default and for the router to settle. |
