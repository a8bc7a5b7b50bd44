# An upgrade made the kernel discard a whole own prefix

**Found by:** a model testing upgrades on real daemons.

**How it showed:** A multihop provider had lost its host route, and so lay in our own block. After an upgrade, the originated part of that block was `unreachable`.

**Cause:** The guess of [234](234-idle-provider-opens-own-prefix.md) remembers each provider's usual way, and the state left that out.

**Fix:** The state carries it.

**Test:** `tests/system/restarts/test_upgrade_discards_an_own_prefix.py`.

**Cost:** None. A program without this fix hands nothing over, so the upgrade from it can still show the fault.
