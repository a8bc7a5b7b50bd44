# Transients after a cut, a silence or a pause

The brief allows loops and black holes that end by themselves. The manual promises more: a working route is not withdrawn, and a backup follows a loss promptly.
Earlier waits and special cases for that [made a loop](bugs/218-detour-makes-a-loop.md) and slowed every repair, so a change here has to rest on an invariant.

The one that has worked is that [routers which could take each other's routes leave in turn](bugs/680-leaving-in-turn.md). It holds as long as news takes less than the 1.4 s for which a router waits for its turn.

| bug | state | what shows it |
| --- | --- | --- |
| [621](bugs/621-two-kernels-back-each-other-up.md), two kernels fall back on each other | Open. An attempt ended the circle, but lost 1.8 s of packets in single failures | `test_circle_of_three.py`, marked |
| [67](bugs/067-two-doubted-links.md), two doubted links | Fixed, now for three or more borders too. Its circle is 621 | `test_two_doubted_links.py`, `ManyDoubts` |
| [240](bugs/240-withdrawal-overtakes-better-route.md), a withdrawal overtakes the winner | Fixed by a stay. That is a timer, so a third router that is later than it still loses the route | `test_withdrawal_overtakes_better_route.py` |
| [244](bugs/244-doubt-across-a-route-server.md), doubt across a route server | Fixed | `test_doubt_across_a_route_server.py` |
| [245](bugs/245-doubt-across-two-members.md), doubt across two members | Fixed, now for routes in plain UPDATEs too | `test_doubt_across_two_members.py` |
| [246](bugs/246-two-backups-never-settle.md), demotion at several providers | Fixed where they see each other's routes. Open for four or more behind a distant route server, or that meet in several ways and are 0.8 s apart ([680](bugs/680-leaving-in-turn.md)) | `test_leaving_in_turn.py`, one case marked |
| [312](bugs/312-four-providers-never-settle.md), a flap of over 60 s | Open behind a route server that is seconds away. None was seen at 0.8 s | the same file, marked |
| [316](bugs/316-a-crowd-with-core-routers.md), the same with core routers | Fixed | `LeavingInTurn` |
| [314](bugs/314-doubt-across-two-ways.md), [315](bugs/315-silent-at-three-providers.md), silence at several providers | Fixed. None of 640 simulated silences at 2 to 8 routers had a gap, where 150 had | `test_doubt_across_two_ways.py`, `test_silent_at_three_providers.py` |
| [175](bugs/175-busy-border-withdraws-inside.md), [259](bugs/259-backup-waits-after-a-pause.md), [272](bugs/272-pause-begins-anew.md), a starved router announces backups late | Gone with the rule that paused announcements. No rule of output measures the host's load now | `test_busy_border_withdraws_inside.py`, `sim_seed_9000072614` |
| [23](bugs/023-unanswered-name.md), a mute neighbor delays a backup | Open. Its silence is that of an honest neighbor behind a cut, so only not asking would end the wait. [Three attempts](bugs/new-waits-add-up.md) at a shorter one failed, and none has been made since | `test_unanswered_question.py`, marked |
