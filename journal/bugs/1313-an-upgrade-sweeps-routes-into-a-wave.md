# An upgrade sweeps a busy neighbor's routes into its wave (open)

**Found by:** the simulator, with `--route-server --upgrades --first 96000028056`.

**How it shows:** A router is upgraded while a neighbor is busy. A prefix that was no part of the wave then waits for it, and so does its next change. The wave's usual bounds and promise 2's deadline still hold.

**Cause:** The handover does not say which rows belong to the wave. The new router loads all routes of a busy neighbor as if the wave had brought them.

**Why it is open:** Taking none of them for the wave's would let routes leave after "done". Carrying the set would change the stored state.
