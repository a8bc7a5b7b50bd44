# The history check called a last resort needless

**Found by.** `Campaign.KeepsEveryPromiseWithKernelTables`, under sanitizers on an overloaded machine

**How it showed.** A router withdrew two prefixes in spite of a backup, "out of date for 943 ms". Its member had withdrawn them 5.8 s before,
and originated them again for 0.75 s in between. The router announced nothing at all for the last 3.8 s, and then in batches, which points to a slow kernel.

**Cause.** The check began the loss anew when the offer returned. The daemon counts from the first loss until the neighbor has been told,
"whatever has been installed since" ([the deadline](../../docs/output.md#the-deadline)), so it kept the manual.

**Fix.** A loss from which the offer returned still explains a last resort, but only in the last 2.5 s before that loss's own deadline, and only if the route was lost again without having been sent again.

**Test.** Four cases in `tests/history/planted/gaps_test.cpp`: at that deadline, which failed before, just before and after it, and with a return for good. The record of the failure now passes.

**Cost.** None
