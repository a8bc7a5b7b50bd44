# A worsened route was announced while a better one was on offer (the manual was wrong)

**Found by:** a model that checked an outside record of 25 runs against the promises.

**Cause:** This is the stay for a mutual backup. The worsened route remains installed and carries the packets, so it is what the router announces. Promise 4 did not mention that.

**The attempt:** [A patch](../experiments/no-stay-for-a-replaced-route.patch) lets no route stay once its source has replaced it. 46 simulator stories of `LeavingInTurn` then fail: routers that back each other up all switch at once, and a reachable prefix has no route.

**Only thought about:** The route could stay without being announced. But its neighbors would then hold a path that its source has replaced, and routers that wait for each other learn from this very announcement that they need not switch.

**What changed:** Promise 4 names the exception. The daemon behaves as before.
