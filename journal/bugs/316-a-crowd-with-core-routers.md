# Sixteen providers with core routers can still flap after 60 s

**Found by:** the story `Lockstep`.

**How it showed:** Each provider has the customer on an edge router, and peers on a core, with round trips of 400 ms and no catalogs. All lowered its preference together, and the routes still changed after 60 s.

**Cause:** A core tosses once it has lost the *same* route last for three times. Among 15 rivals that is rare, and until then its hold of 0.9 s hides its edge's toss.

**Tried:** [312](312-four-providers-never-settle.md) keeps a core tossing once it has begun, which was enough in 48 other such meshes of 16.

**Not built:** Counting every loss that leaves no route. A long ordinary repair looks the same, and would skip holds when they matter most.

**Test:** `DISABLED_CrowdWithCores/Lockstep`, expected to fail.
