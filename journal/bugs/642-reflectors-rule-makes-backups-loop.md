# With `send_backup`, a rule at a reflector made packets loop for good (mended in part)

**Found by:** a model testing the core.

**How it showed:** Two borders sent backups to their reflector, and got its paths by ADD-PATH. Its import rule gave the main border's routes preference 200. Where the other had the shorter AS path, they forwarded to each other.

**Cause:** [587](587-one-rule-makes-backups-loop.md) lowered only a router's own eBGP backup. The main border compared the reflected one with its own route as it was before the rule.

**Fix:** A reflected path is lowered in the same way for a neighbor that does not get the installed route from us. The others see both routes after our rules, and keep their ECMP.

**Test:** `tests/system/add_path/test_reflectors_rule_makes_backups_loop.py`.

**Cost:** That path is sent again when it becomes the best route. Nothing was measured.

## Only one of two reflectors has the rule (mended)

**How it showed:** The same loop, with or without ADD-PATH, as while a rule is being rolled out. The reflector with the rule sent the spare border the main one's route at 200. The other sent the main border the spare's backup, which beat its own route at 100.

**Cause:** The spare border held its backup against the preference with which the route in use arrived. The main border never hears of that preference.

**Fix:** A reflected route's preference counts for no more than its border gives it without any reflector: what we give our own route, and at most a provider's default of 100 unless it is a customer's. A backup that would win at that preference goes out one below it.

That is an assumption about another router's rules, since no UPDATE says what the preference was before a reflector changed it. It can only lower a backup, which brings the AS closer to one that sends none.

**Test:** `test_two_reflectors_of_one_cluster`, which was marked, and `tests/system/add_path/test_backups_behind_reflectors.py`.

Thirty random networks had three borders, two reflectors, six eBGP neighbors and 120 prefixes. Twelve of them had lasting loops before the fix, for up to 83 prefixes, and none after it.
A provider heard the same with and without the fix when the main border was drained, stopped or killed, and when its customer closed or sent the tag. An upgrade of the spare border from 0b9a948f ended a loop without a reset.

**Cost:** Behind a reflector, more backups are lowered: those that lose by their preference alone, and all peers' routes that back up a route which is no customer's. Each is sent again when it becomes the best route.
In a failover, a provider's route may therefore stand in for a peer's during one round trip. A customer's backup of a customer's route stays ahead of peers' routes. The time was not measured.

**A wrong guess:** At first a customer's route counted for at most its default of 300. A model testing the fix gave customers 400 and peers 300. The backup then went out at 299, and a failover withdrew all 200 prefixes from the provider.

| considered on paper | why not |
| --- | --- |
| send every backup of a reflected route with the lowest preference | a peer's route would then beat a customer's backup, so providers would get a withdrawal in each failover |
| lower the backup for a reflector that offers us nothing | the backup then depends on a choice that depends on the backup, and an export rule at the reflector makes that oscillate |
| mark backups with a community | every backup is sent again in a failover, and older Kestrels would pass the mark to other ASes |

## A reflector raises what the border has lowered (mended)

The assumption above failed if the borders' own rules ranked the main border's route below the spare's, while one reflector's rule ranked it first.
[A rule for backups](../backups.md) has replaced it, and `test_a_rule_that_contradicts_the_borders` has lost its mark.

**Still open:** Two reflectors that each raise another border's route make the borders forward to each other.
