# Originated default routes still loop or discard in three cases (1360)

**Found by:** a model testing the fix of [1331](1331-two-own-defaults-discard.md) with [random networks of real daemons](../experiments/own_defaults_at_random.py). All three are open.

| case | seeds | at 2545a932 | now |
| --- | --- | --- | --- |
| A router that originates no default has drained the only provider with `--keep`, and sessions have `send_backup` or ADD-PATH. It prefers a colleague's originated default, while that colleague follows the drained route | 43, 144, 152 | loops | loops |
| An e0211dd8 originates a default, which has LOCAL_PREF 400. The routers in between prefer that one, and a newer originator on their way to it follows another border | 133, 135 | discards in 133, loops in 135 | loops |
| A drained border follows a colleague's default through a third originator that discards, because it runs e0211dd8 or a reflector hides that default from it | 126, 156 | leaves by the drained provider | discards |

The causes come from reading the code beside these results. In the second case e0211dd8 discards the packets anyway. In the third, the packets would have been discarded once the drain had disabled the provider.

**Not tried:** An originator could refuse to follow a route that ranks below a colleague's originated default. That would only turn these loops into discards. `default_route` is the way around all three.
