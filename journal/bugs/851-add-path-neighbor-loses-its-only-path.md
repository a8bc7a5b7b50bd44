# An eBGP neighbor with ADD-PATH lost its only path when a provider prepended

**Found by:** a model testing the core.

**How it showed:** A provider prepended into an ECMP tie. Both providers offered the prefix throughout, yet a customer with ADD-PATH had no path for the length of the hold.

**Cause:** A dead path stayed during a wait only in the cell of the best due path. But a cell goes to the path from the same source, which had become the second.

**Fix:** The first dead path in the order of the due paths stays, whichever cell has it.

**Test:** `tests/system/add_path/test_add_path_customer_loses_its_only_path.py`.

**Cost:** None is known. It was not measured.
