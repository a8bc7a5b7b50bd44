# Swelling FlowSpec rules close another neighbor (1261)

**Fixed,** before any release had it.

**Found by:** reading where rules are charged, and then running it under a memory limit.

**How it shows:** A neighbor sends 1,000 small rules, and then each again with 60 KB of communities. A neighbor that had sent 179 routes meanwhile was closed for lack of memory, and the first one stayed.

**Cause:** Only a new match was charged to its neighbor, so one that replaced its rules never had a debt.

**Fix:** The attributes of every stored UPDATE are charged, and given back with the last rule that shares them.

**Test:** `test_a_neighbor_whose_rules_swell_is_the_one_that_is_closed`.
