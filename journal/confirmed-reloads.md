# Reloads that undo themselves, and that say whether they changed anything

## The problem

A bad filter can cut the operator off from the router that needs mending. And a tool such as Ansible could not tell a
reload that did something from one that did not.

## The rollback

| option | verdict |
| --- | --- |
| copy the files aside, and read the copies | The daemon stores nothing on disk, and by the time of the reload the old files are already gone |
| keep the earlier `Config`, and hand it straight to the router | It would skip the listeners, the RPKI caches and the pause that protects routes under a deadline |
| **keep the earlier `Config`, and feed it to an ordinary forced reload** | Chosen. It holds the lists' contents already, and a copy shares them. There is one way to change settings |

The rollback is forced, or the guard against emptied lists would refuse to restore a list that had been empty.

The timer is the feature itself. The invariant beside it is that no job is queued while a confirmation is awaited: each is
refused as it reaches the front. Refusing it on arrival would lose a SIGHUP that came behind a `reload --confirm` of a bad
file. Plain requests still merge, but never with one that needs confirming, whose rollback would undo a reload that was reported as done.
`confirm` looks at the clock, since after a stall sockets are served before timers.

At first a rollback was all or nothing, like any reload, and was dropped if it failed. That was wrong: a model testing it
took the old metrics port, and a removed neighbor stayed removed.

| option | verdict |
| --- | --- |
| keep the old sockets open until `confirm` | A wildcard and a single address cannot share a port, so some reloads would fail |
| try again on a timer | The operator stays cut off for as long as the port is taken |
| **leave that one socket where it is, and restore the rest** | Chosen |

It can still fail for lack of memory. The earlier settings are then kept for another `rollback`, but block no reload.

The same model found that a neighbor which the reload had removed came back enabled, although it had been disabled. `disable`
and `drain` are no part of `Config`, so `NeighborOrders` now records them beside it. A caller from a removed `range` is
not covered, since it does not exist again until it calls.

## `changed`

| option | verdict |
| --- | --- |
| a digest of the bytes read | Lists carry a date in a comment, so each would be a change. It also misses `reload --force` after a client kept its emptied list |
| a comparison written member by member | The next new key is forgotten, and then the answer is a false "unchanged" |
| **the compiler's `==`, with filters compared by fingerprint** | Chosen. A new member is compared without anyone's help, and a new pointer errs towards "changed" |

A fingerprint leaves out rules' names, so renaming a rule is applied but is not a change. None of the rejected options was built.
