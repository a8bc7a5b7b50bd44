# What preference a backup gets

## The problem

A border with `send_backup` announces a route that it does not use. Whoever takes that route sends packets to a router that sends them on, perhaps back.
Two such loops were known. In [642](bugs/642-reflectors-rule-makes-backups-loop.md), one of two reflectors raised a route that its border had lowered.
In [926](bugs/926-backup-loops-beside-a-lost-session.md), a router had lost its session with the best border. The code guessed what preference a reflected route had at its own border, and the guess was wrong in the first case.

In both, the backup reached a router that did not hold the route that beat it, as the sender saw that route.

## The rule

A backup keeps a rank only at a neighbor that itself offers us a route that beats it, and there it ranks below that route. If that neighbor is a reflector, it must be a Kestrel next to the route's border,
because only such a one ranks the backup anew against the border's own LOCAL_PREF when it passes it on. Every other neighbor gets LOCAL_PREF 0. The guess is deleted.

## The options

[A script](experiments/random_backups.py) gives three borders 200 prefixes with random path lengths, and random `set_preference` rules at the borders and the two reflectors. The table counts the prefixes that loop after 45 s, of 800 in four networks.
Each count was the same with and without ADD-PATH. No prefix flapped, and none looped in a full mesh where one border had rules for the others.

| reflectors' rules | e0211dd8 | this rule | no backups of reflected routes |
| --- | --- | --- | --- |
| the same at both | 0 | 0 | not run |
| at only one, as in a rollout | 76 | 0 | not run |
| different at each | 274 | 217 | 0 |

**No backups of reflected routes** ([patch](experiments/no-backups-through-reflectors.patch)) ends every one of these loops, by ending the feature in any AS with reflectors. 15 of the 17 cases of
`test_backups_behind_reflectors.py` fail with it, since they wait for a backup. Such an AS would lose its fast failover every day, to be safe from two reflectors that contradict each other. It was not kept.

**Nothing in place of LOCAL_PREF 0** ([patch](experiments/backups-only-for-their-winner.patch)) was the first plan. It would also protect a router that has no route of its own.
But it has no stable state if an import rule raises the backup. The neighbor takes the backup and stops offering its route, so it loses the backup and offers its route again.
`tests/sim/stories/backup_rules_test.cpp` needs only one rule at one of three borders, and still flaps after 60 s with the patch. With LOCAL_PREF 0, the rule has the same effect whichever way the backup is sent.

**LOCAL_PREF 0 for everyone** had been tried before, in 926. It costs a customer's providers a withdrawal in each failover between two borders.

**A community that marks backups,** which no rule may raise, would end all of these loops among Kestrels. It was not built. Every failover would send the table again, and a reflector's rule could no longer move traffic to a border that is sending a backup.

## A mistake on the way

The sender ignored changes of the recipient's own offer, since that had counted only by being installed. A second border that came to beat the backup therefore kept it at 0. The new test of the ranks found that.

## What it costs, and what is left

A third border, and a reflector of another make or in a hierarchy, now hold the backup at 0. In a failover they may use a peer's or provider's route until the backup comes again with its preference, as they would without `send_backup`.
Backups that lose anyway are no longer lowered behind a Kestrel reflector, so they are not sent again in a failover.

That cost was measured with three borders in a full mesh. A customer announces 2,000 prefixes to the main border and, with a longer path, to the spare. The third border also hears them from a peer.
Each cell says in how many of three runs the third border's provider got withdrawals, and the longest time for which it lacked a route. The machine was busy.

| the fault | e0211dd8 | this rule | e0211dd8 without `send_backup` |
| --- | --- | --- | --- |
| the customer withdraws at the main border | 0 | 3, for 0.01 s | 3, for 0.83 s |
| the main border is killed | 0 | 2, for under 0.01 s | 3, for 0.81 s |
| the main border is paused | 0 | 2, for 1.01 s | 3, for 2.82 s |

Without the peer's route, the provider got no withdrawal in one run each of the first two faults. `tests/system/add_path/test_third_border_withdraws_a_customer.py` shows the cost, and is marked.
Sending a customer's backup just below its own preference would end these withdrawals. But the same prefixes would then loop again for as long as an iBGP session is down, so that was not built.

With the random rules, five mixes with e0211dd8 were also run on one network, one of them a rolling upgrade. None looped more prefixes than e0211dd8 alone, and none flapped. Only the borders need the new rule.

Two loops remain, and each has a marked test in `tests/system/add_path/test_backup_loops_that_remain.py`:

- Two reflectors each raise another border's route, so that each border prefers the other's.
- A router has lost its session with the best border, lies on another border's way there, and has no other route to the prefix. Without the backup, it would drop those packets or use a wider route.
