# A worsened route is announced while a better one is on offer (open)

**Found by:** a model that checked an outside record of 25 runs against the promises.

**Cause:** This is the stay for a mutual backup. The worsened route remains installed and carries the packets, so it is what the router announces. Promise 4 in the manual says that only the best route is advertised.

**The attempt:** [A patch](../experiments/no-stay-for-a-replaced-route.patch) lets no route stay once its source has replaced it. 46 simulator stories of `LeavingInTurn` then fail: routers that back each other up all switch at once, and a reachable prefix has no route.

**Only thought about:** The route could stay without being announced. But its neighbors would then hold a path that its source has replaced, and routers that wait for each other learn from this very announcement that they need not switch.

**What is left:** All of it. An exception in the promise would mend nothing, so the bug is a known issue.

**Test:** `tests/system/routes/test_worsened_route_is_announced.py` is marked.
