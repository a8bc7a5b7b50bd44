# A restart counts as graceful although the kernel has lost some routes

**Found by:** a model varying the test of [501](501-short-run-blanks-the-table.md).

**How it showed:** A link bounced during a graceful restart, and took a provider's routes along. Our own prefix's route stayed. The provider was slow to connect again, and a customer's packets were lost for 30 s.

**Cause:** One surviving route counts as proof that forwarding was preserved.

**Fix:** None. **Still open.** Two were considered, and neither was built. Counting only routes that forward would still miss a router with two links.
Waiting for an absent neighbor only while the kernel has unconfirmed routes would withdraw routes that were never written, such as those that `install` rejects.
A full fix needs a record, which outlives a crash, of the gateways that the last run used.

**Test:** `test_if_only_some_routes_were_lost` in `tests/system/restarts/test_emptied_kernel_is_called_preserved.py`, marked.
