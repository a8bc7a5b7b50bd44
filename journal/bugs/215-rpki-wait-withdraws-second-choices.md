# The reload that turns RPKI on withdrew a route server's second choices

**Found by:** a model trying to break the fix of [bug 20](020-rpki-fails-open.md), which caused it.

**How it showed:** A client that may not have the best route used the second, of another origin. A reload named a cache that was not up yet, and the client lost its route.

**Cause:** Only each prefix's installed route was let through while the first records were awaited.

**Fix:** Every accepted offer is, so a backup of another origin is too.

**Test:** `test_a_clients_second_choice_stays_while_rpki_is_awaited` in `tests/system/test_refresh_while_rpki_is_awaited.py`.

**Cost:** That reload's one pass reads every offer, and not only the installed ones. Not measured.
