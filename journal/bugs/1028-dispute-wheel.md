# Policies without a stable state never settle (open)

**Found by:** a model testing gray failures.

**How it showed:** Three providers peered with each other, and honored two usual communities that one customer set. Routes still changed every 3 to 4 s after 70 s, in three runs. No packet was lost.

**Cause:** The communities made a dispute wheel, which has no stable state in any BGP.

**What is left:** It is a known issue, and promise 3 is unchanged. Nothing names the prefix yet.
