# With `graceful_restart`, a stop could empty the kernel without a drain, or never end

**Found by:** a model testing the operator's tools.

**How it showed:** The file had a new `metric`, `table` or `protocol` in `[fib]`. The stop removed the kernel's routes, yet let the neighbors keep ours, so they lost packets until the next start or for 120 s.
And while the file's disk was stalled, the stop never ended, even after a second signal.

**Cause:** The sessions were closed by the running settings. Only then was the file read, on the routing thread, to see whether the next start would adopt the kernel's routes.

**Fix:** The stop decides once, at its beginning, and reads the file on a thread as a reload does. If the routes will not be adopted, it is an ordinary stop for every neighbor.
A file that cannot be read in a reload's 10 s counts as unchanged, as a faulty one already did.

At first a second signal cut that reading short. A model testing the fix found that two quick signals then left the routes in the kernel, on a healthy disk. So the stop now always waits for it.

**Tests:** `tests/system/restarts/test_stop_before_a_new_fib.py`. The edited file and the stalled disk both failed without the fix. `test_hurried_stop_leaves_kernel_routes.py` failed with its first form.

**Cost:** Such a stop now takes the time of a drain. On a stalled disk it takes 10 s, as measured, even after a second signal. If the disk is a FUSE one that has taken the request, Linux keeps the stopped process until it answers.
