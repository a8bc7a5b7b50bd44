# What shows that the five groups of features are done

A model that built none of them compared each with its conditions. A name is a test in the repository that passed, and *run* is a case of
[one script](experiments/checking-the-five-features.py) that CI does not run. The guest's 51 tests passed once, on Linux 7.3.11.

## The conditions for each feature

| | aggregates and defaults | words and weights | tools and metrics | FlowSpec | TCP-AO |
| --- | --- | --- | --- | --- | --- |
| a real peer | BIRD, in `test_aggregates` | BIRD and FRR, in `test_rule_words` and `test_weighted_multipath` | run, beside BIRD and FRR; promtool | BIRD, GoBGP and ExaBGP, in `test_filters_with_other_makes`. That ExaBGP reads ours is a run | BIRD, in `vm/test_tcp_ao` |
| real packets | the same | `test_the_manuals_example_shares_real_packets` | links that drop them, in `test_doctor` | the same, and `test_filters_at_random` | the same |
| `explain` | `test_aggregates` | the weights' test | does not apply | it counts the rules that may match | does not apply; `show neighbors` has the key |
| `plan` | exact for changed tables and `--lose`; otherwise [it says that it cannot know](bugs/1341-plan-overlooks-a-lost-witness.md) | both tests | `test_plan` | [`test_filters_in_plans_and_metrics`](bugs/1340-plan-and-metrics-overlook-filters.md) | `test_a_rollback_and_a_corrected_secret` |
| reloads and `upgrade` | `test_reloads_leave_no_gap...` | both tests | `test_doctor`. An upgrade empties churn and ends a watch | `test_filters_in_the_kernel`; a refused upgrade is a run | `test_rollovers_and_upgrades_reset_nothing` |
| rollbacks | run: by command, by time, and after an upgrade | the same run | no settings | the same run, and `test_commands_leases_and_reloads` | `test_a_rollback_and_a_corrected_secret` |
| memory limits | run: only the greedy neighbor is closed | the same run | the same run: they answer or refuse | the same run, and `test_filters_at_a_memory_limit` | not run: nothing grows with the routes |
| a bad setting's line and cause | `test_bad_settings_are_refused_with_their_line` | run, 14 cases | no settings | run, 4 cases | run, 10 cases; `key_chains_test` |
| timed with a full table | below, and [here](aggregates.md) | below, and [here](weighted-multipath.md) | below, and [here](tools-for-the-night.md) | below, and [here](flowspec.md) | [in the guest](tcp-ao.md) |
| an example that `test_configuration` loads | origination.md; configuration.md | paths.md; configuration.md | commands only | flowspec.md, and examples/flowspec.toml | configuration.md |

## What each group asks besides

| asked | evidence |
| --- | --- |
| No walk for each change under an aggregate | 100,000 lone changes cost about as much with one as without (below) |
| The aggregate comes before hiding, and its loss has a deadline | the stories `RandomHiding` and `LostAggregate` |
| A route server counts as a peer, and blackhole requests pass | run |
| Defaults go by family, have LOCAL_PREF 0 on iBGP, and ignore a colleague's | run; `test_an_inner_router_forwards...`; the stories |
| Extended communities in `[route_server]` | `test_extended_communities_steer_a_route_server` |
| Both forms of bandwidth are read, and other flows stay | `test_shares_follow_bandwidths_and_other_flows_stay` |
| `doctor` is silent when healthy, and has the nine fixed codes | `test_doctor` |
| Churn is named in a dispute wheel | `test_a_dispute_wheel_is_named` |
| Metrics for families, rejected and malformed routes, memory and version | `test_metrics_pass_promtool_and_follow_reloads` |
| FlowSpec in both families, with counters and leases, through upgrades but not SIGKILL | `test_filters_in_the_kernel` |
| Rules never become nftables text | libnftnl takes no text |
| A change is atomic | run: during 200 changes and 4 upgrades, all 133,638 packets were dropped and counted. A user namespace limits a change's size |
| A malformed rule | `test_a_malformed_rule_costs_the_session_only_its_family` |
| 10,000 rules within 1 s, and their cost for a packet | `bench/flowspec`, five shapes, three runs: 0.36 to 0.79 s, and at most 2.9 µs beside 6 to 8 |
| A rollover resets nothing, and keys are never shown | `vm/test_tcp_ao` |
| VRFs, bonds and tunnels | `vm/test_kinds_of_link`, `vm/test_service_in_a_vrf` |
| Every fixed key, command and JSON field | run; none differed |

## A route server's FlowSpec rules stay stricter than first specified

The first specification compared only the first AS of the rule and of the best covering route. Kestrel also requires that route to come from the route server.
RFC 8955 §6 (b) requires the same originator for both, and RFC 9117 §4.1 lifts that only for an empty path. Without it, a server could [filter our customers' traffic](bugs/1260-a-route-server-filters-our-customer.md).
The price is that a member whose best route reaches us directly must send its rules directly too, and `show filters` says so.

## Cost

Two providers sent 1,000,000 routes each, and a Kestrel customer got them. The figures are the routing thread's CPU time in ms, from three runs on two cores of a busy machine. The first two rows ran alternately.

| | the tables | 100,000 lone changes | a provider is lost | memory |
| --- | --- | --- | --- | --- |
| e0211dd8, which has none of the features | 274–358 | 148–154 | 193–255 | 40 MiB |
| none is used | 290–367 | 130–168 | 249–282 | 40–41 MiB |
| an aggregate over the whole table | 506–522 | 161–177 | 318–337 | 42 MiB |
| an import rule with all the new words | 421–454 | 176–192 | 234–298 | 53 MiB |
| `"while-provider"` | 309–372 | 138–166 | 208–262 | 40–41 MiB |
| `[flowspec] install` without rules | 296–370 | 136–160 | 196–252 | 40 MiB |

Those runs cannot show a difference below about a fifth. In a profile with none in use, 1 of 6,866 samples was in a function of the features, though inlined tests would not show.

| with the same two tables | no rules | 10,000 rules |
| --- | --- | --- |
| `plan` | 0.05–0.07 s | 0.14–0.16 s |
| `plan --lose` | 0.18–0.21 s | 0.26–0.30 s |
| the metrics, in CPU time | under 1 ms | 5 ms |
| `show filters` | | 0.13–0.18 s |
| an upgrade's pause, one run each | 0.29 s | 0.46 s for hosts, 0.67 s for /24s |

## Left

- `plan` does not count the rules that each neighbor would be sent. The metrics have no count of dropped packets, since a rule's counter goes with it.
- TCP-AO has run only under emulation, on one kernel.
