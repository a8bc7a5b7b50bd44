# Four providers that preferred each other's routes never settled

**Found by:** a model trying to break the fixes of repair.

**How it showed:** A customer asked four providers for a lower preference, over round trips of 160 ms. In 6 of 13 meshes its routes still flapped after 60 s.

**Cause and fix:** Four things kept [246](246-two-backups-never-settle.md)'s toss from ending it.

| cause | fix |
| --- | --- |
| Each other backup on the way restarted the count | The count stays with its route until that is lost, or has not been returned to for 5 s |
| With even odds, several of many routers nearly always win | The odds fall with the rounds, to one in 16 |
| A loser's hold was what the last round had left, and ended before the winner was heard | A lost toss restarts the hold, unless a neighbor has yet to be told of an earlier loss |
| A core router loses a different route last in each round, so it never tossed, and its hold hid its edge's toss | Once it tosses, any loss that leaves no route counts. It skips the hold three times in four |

**Test:** The story `Lockstep`, with 2, 3 and 4 providers, and 16 behind a route server. With the old count and odds, 66 of the first 219 cases of a wider sweep still flapped after 55 s.
With the fix, 960 cases (2 to 16 providers, four shapes, round trips of 160 to 400 ms) all rested within 27 s.

**Cost:** The live backup of a route that keeps flapping waits 0.8 to 0.9 s more often.

**Left:** It is a matter of chance, so there is no bound, and [one mesh of 16 with other AS numbers](316-a-crowd-with-core-routers.md) did not rest in time. Over 16 providers in step were not tried.

**Failed attempts:** The first fix alone left most meshes of 16 flapping. Longer odds did not help those with core routers.

## On today's core

It still existed. In the simulator, 16 or 40 providers behind a route server flapped for 66 and over 74 s with round trips of 0.8 s. [Leaving in turn](680-leaving-in-turn.md) brought those of 16 to under 30 s.

**Still open** behind a route server, with round trips of seconds. Since the stays were shortened, none between 0.8 s and 3 s has been tried. `test_news_takes_longer_than_a_route_may_stay` in `tests/system/deadlines/test_leaving_in_turn.py` is marked.
