# A restart counts as graceful although the kernel has lost some routes

**Found by:** a model varying the test of [501](501-short-run-blanks-the-table.md).

**How it showed:** A link bounced during a graceful restart, and took a provider's routes along. Our own prefix's route stayed. The provider was slow to connect again, and a customer's packets were lost for 30 s.

**Cause:** One surviving route counts as proof that forwarding was preserved.

**Fix:** A run with `graceful_restart` leaves a *link tag* for each link on which it has had a gateway. That is an unused nexthop object, which stays when the link goes down.
If the next start finds a tag and no route over that link, it does not wait for the eBGP neighbors on it. If no link has a route left, it waits for no absent neighbor.
End-of-RIB then tells the others which routes are gone. The routes over other links go on forwarding, which a cold start would not allow.

**Test:** `test_if_only_some_routes_were_lost` in `tests/system/restarts/test_emptied_kernel_is_called_preserved.py`.

**Cost:** One more object for each link, which a Kestrel without this fix does not remove. The time was not measured.
The wait remains while a neighbor on a link that kept its routes is absent too, and for an iBGP or multihop neighbor while any link has routes. End-of-RIB would then withdraw routes that work. So it would with `install` rules, since the kernel never had some routes, and the wait remains there too. That file has a marked test for another link, and one for `install`.

**A first version** had no tags, and went by the listing alone. It was written but not run. It could not tell a lost link from that of a controller, whose next hops are all elsewhere, and needed a timer for routes that are announced but never written.

**Regression,** found by a model testing the fix. At first it applied with `install` too. A link that once gave the default route kept its tag, so its provider was not awaited, and customers lost that provider's other routes.
The tests are `test_stale_link_tag_ends_the_wait.py` and `test_routes_that_install_has_come_to_reject_are_not_lost`.

The same model found that each deleted link left its tag for good. Those now go when the next link is tagged.

**A link that is deleted and made again** has a new index, so its neighbors were still awaited. A tag's number is now a hash of the link's name. `test_remade_link_is_called_preserved.py` shows it, and counts the tags.
A link that returns under another name is still awaited. No release had tags by the index. An upgrade, a graceful restart and a crash from 0b9a948f, which has no link tags, were each followed by a remade link, and passed.
Two names share a number once in a million pairs. A link that never had a gateway may then pass for a lost one.

**Two more attempts** were built and run on real daemons ([the patch](../experiments/guesses-about-the-host.patch)). Each passes its marked test, and withdraws routes that work, so neither was kept. The times are from one run each.

| attempt | where it does harm | the customer kept the working route for |
| --- | --- | --- |
| With `install`, a tag goes with the last gateway on its link, so that it can be believed | Only defaults are installed. The first provider's link bounces, and the second's default carries all packets | 0.1 s, in place of 30 s |
| Once any link is lost, no absent neighbor is awaited | A provider on a link that kept its routes is slow to return | 0.1 s, in place of 30 s |

End-of-RIB withdraws all that has not been sent again. To withdraw only the lost prefixes, the daemon would have to know them, and Linux has removed the only record.
