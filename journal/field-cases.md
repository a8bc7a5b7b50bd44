# The cases that 5153fae failed, and their tests

Thirty faults, numbered 43 to 72, had been seen on running daemons of 5153fae. Each test below was run against that commit's programs, and passes now.
A file without a folder is in `tests/system`, and a test's name is given without `test_`.

```sh
KESTREL_BUILD=OLD/build KESTREL_PATIENCE=25 /usr/bin/python3 -m pytest tests/system/test_blips.py
```

| case | test | on 5153fae |
| --- | --- | --- |
| 43. a route server's clients keep dead routes | `test_overlapping_changes.py`: `routes_leave_a_client_that_the_same_reload_bars` | the client keeps all 3 |
| 44. a removed export rule lives on | the same: `a_removed_export_rule_ends_also_for_routes_that_change_meanwhile` | routes keep the community |
| 45. discard routes vanish | `test_kernel_upkeep.py`: `discard_routes_outlive_the_loopback` | both are missing, in all 5 variants |
| 46. a swap trips a limit | `test_overlapping_changes.py`: `a_swap_of_own_prefixes_keeps_a_neighbors_limit` | the neighbor holds 39,488 of 20,000 |
| 47. the only link flaps | `test_blips.py`: `an_only_link_that_flaps_stays_in_use` | no route |
| 48. the neighbor still forwards | the same: `an_only_way_outlasts_a_stall_of_tcp_without_bfd`, `an_operators_bfd_times_are_not_undercut` | no route; a suspicion |
| 49. a route server loses its port | the same: `members_keep_their_routes_when_the_server_loses_its_port` | 6 to 8 routes change at each router |
| 50. a healthy link looks cut | the same: `a_providers_own_flood_is_no_cut`, `a_lost_bfd_packet_and_delayed_acknowledgements_are_no_cut` | 96 to 3,086 needless changes; the only route goes and returns |
| 51. short cuts end sessions | `test_short_cuts.py` | a reset in 3 of 4 variants. The fourth is the old kernel, which never had the first fault |
| 52. a reload takes BFD down | `test_bfd_changes.py`: `new_settings_apply_to_the_running_session`, `no_reload_that_stops_or_moves_bfd_ends_a_session` | BIRD and FRR reset; `plan` is silent |
| 53. a second BFD daemon starts | the same: `a_second_bfd_daemon_starts_while_we_are_busy` | a reset, in all 4 variants |
| 54. the capability is refused | `test_refused_capability.py`: `the_open_after_a_refusal_lacks_only_the_private_capability` | it is offered again, in all 7 variants |
| 55. code for version 0.1 leaks | `test_leaks.py`: `an_untagged_empty_path_stays_inside_whatever_its_sender_can_do` | the route goes out |
| 56. invalid routes after a restart | `test_rpki.py`: `no_invalid_route_goes_out_before_the_first_records` | they go out |
| 57. a customer sends the Internet's table | `test_origin_limit.py`: `one_origin_too_many_ends_the_session_and_never_goes_out` | the session stays |
| 58. our blackhole goes to everyone | `test_blackhole.py`: `our_own_request_goes_only_to_those_that_agreed` | it reaches one that did not agree |
| 59. control communities under `local_as` | `test_route_server.py`: `control_communities_name_the_server_as_its_clients_know_it` | 5 of 6 variants reach a barred client |
| 60. passwords | `test_member_mishaps.py`: `passwords_stay_as_private_as_the_overrides` | mode 0644 |
| 61. withdrawals of what was never announced | `tests/unit/router/idle_withdrawals_test.cpp`, compiled with that commit | a failover takes 0.90 s for 0.11 |
| 62. definitions escape the limits | `tests/unit/router/catalog_limits_test.cpp` | not run: it is about the protocol that replaced those definitions |
| 63. callers in a range | `test_kernel_upkeep.py`: `a_caller_from_a_range_does_not_cost_a_walk_of_the_table` | a cost of about 2,500, where the limit is 600 |
| 64. a set disappears | `test_member_mishaps.py`: `a_vanished_set_leaves_the_lists_as_they_were` | no warning |
| 65. legal names of sets | the same: `each_kind_of_name_is_expanded`, `a_set_that_never_gave_anything_is_named_and_freezes_nothing` | the member is left out, or its list is short |
| 66. the exchange's own router; a mistyped key | the same: `an_odd_entry_costs_only_its_member`, `a_mistake_in_the_overrides_changes_no_session` | `kestreld` refuses the file; exit status 0 |
| 67. a list becomes empty | the same: `an_emptied_list_stops_no_reload`, `a_clients_emptied_file_costs_only_that_client` | no warning; `plan` says that the reload would be refused |
| 68. a request with NO_EXPORT | `test_route_server.py`: `a_blackhole_request_may_come_with_no_export` | nobody gets it |
| 69. ways to answer for an address | `test_local_addresses.py` | the prefix is not originated |
| 70. unnumbered links | `test_unnumbered_links.py`: `another_advertisers_default_route_stands`, `the_log_says_what_frr_needs_on_a_link_with_a_31` | a lifetime of 0; no hint |
| 71. `history` | `test_history.py`: `an_address_has_the_history_of_the_prefixes_that_carried_it`, `lines_of_large_events_name_the_neighbor_and_the_path` | refused; no neighbor and no path |
| 72. the lab names no router | `tests/lab/test_measurements.py`: `the_wait_for_a_paused_routers_hold_timer_is_named` | it is not named |

Two things are weaker than they look.

- Case 43 also has two quick reloads. Their test, `routes_leave_a_client_whose_rules_change_twice`, passed on 5153fae in all 4 runs, on a machine with a load average of 300.
  [The simulator](reloads.md#why-no-campaign-saw-them) plays that sequence exactly, and fails there.
- Case 51 remains for BIRD with a hold time of 9 s, if our kernel is older than 6.15: [cuts of 4 to 5 s still reset 9 sessions of 24](back-off.md#the-second-options).

## The checks

| what had to be as strict as the promises | where it is |
| --- | --- |
| reloads that overlap, in the simulator and the history check | [both fail on 5153fae](reloads.md#why-no-campaign-saw-them) |
| blips with real packets, beside BIRD | [suspect-links.md](suspect-links.md#what-a-wrong-suspicion-costs) |
| each neighbor is judged by the deadline of the route that it holds | [deadlines.md](deadlines.md) |
| only a collision excuses a reset with BIRD | `a_later_reset_of_a_session_with_bird_is_no_collision` in `tests/lab/test_measurements.py`, which fails with the lab of 5153fae |
| seed 780058181 | [mended in the daemon](long-campaign.md) |
| routes withdrawn in spite of a backup, at 50 daemons a core | [such routers were behind, and none was wrong](unread-backups.md). That was measured on 5153fae, and not again |
| ThreadSanitizer | `make test-threads`, in `.ci/run` |
