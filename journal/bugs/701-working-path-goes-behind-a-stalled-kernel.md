# An ADD-PATH neighbor lost a working path while the kernel stalled

**Found by:** a model reading `PathSender`, and then shown on the real daemon.

**How it showed:** A customer held two paths, and a better route came that the kernel did not take. The second path was withdrawn at once. When the first was lost, the customer had none, though the second still worked and carried our traffic.

**Cause:** Only the cell that the new route was to take waited for it. Every other path that was no longer due was withdrawn.

**Fix:** While a recipient holds none of the paths that it is due, it keeps all that work. A dead one goes at once if another works.

**Test:** `test_a_further_path_stays_while_it_works`, which failed before.

**Cost:** One more encoding for each such path at each look. It was not measured.
