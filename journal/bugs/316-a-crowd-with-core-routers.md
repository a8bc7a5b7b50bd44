# Sixteen providers with core routers flapped after 60 s

**Found by:** the story `Lockstep`.

**How it showed:** Each provider has the customer on an edge router, and peers on a core, with round trips of 400 ms and no catalogs. All lowered its preference together, and the routes still changed after 60 s.

**Cause:** A core tosses once it has lost the *same* route last for three times. Among 15 rivals that is rare, and until then its hold of 0.9 s hides its edge's toss.

**Tried:** [312](312-four-providers-never-settle.md) keeps a core tossing once it has begun, which was enough in 48 other such meshes of 16.

**Not built:** Counting every loss that leaves no route. A long ordinary repair looks the same, and would skip holds when they matter most.

## With the row core

The above describes c543695c. The present core waits for a random time whose window doubles up to 4 s, so `CrowdWithCores/Lockstep` passes and is enabled.

But `kestrel-sim corners --trials 150` found a run of 55 s, with 16 providers behind a route server. With even odds in the window, the first two of 16 are usually closer together than news takes.
In the widest window the end is now 20 times as likely as the start, so the earliest router is more often alone.

| the worst of 900 runs in any of four shapes, in seconds | 2 providers | 4 | 16 |
| --- | --- | --- | --- |
| even odds | 11 | 17 | 55 |
| now | 12 | 23 | 19 |

It is still chance, and no bound. Over 16 providers were not tried. `RepeatedLockstep` plays the crowd 100 times with a limit of 30 s, and failed with even odds.

## With leaving in turn

Providers that see all their rivals now [leave in a fixed order](680-leaving-in-turn.md), so chance is not needed. Sixteen with core routers rest after 2.4 s at round trips of 0.4 s, and no member loses the routes.
