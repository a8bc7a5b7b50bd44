# A large route server's walk takes long turns

**Found by:** the unit test of [bug 444](444-large-server-drains-no-client.md).

**How it showed:** At a stop with 330 clients whose rules read each prefix, one turn called the rules 2.9 million times. The tests' bound for a turn is one million. No missed deadline has been seen from it.

**Cause:** The least step of `Rib::revise` is 64 rows, and each is compared for every client. A reload takes the same steps.

**State:** It is open, and no fix was built. A shorter step must remember its place among those rows, or changes that keep coming would starve the later ones.
The bound was first raised for this test, and a model reading the changed checks rejected that.

**Test:** `LargeServer.DISABLED_TellsThemInShortTurns`, which keeps the bound and fails.
