# A silent customer's routes flapped between providers that peer on other routers

**Found by:** a model checking a record of the core against the promises.

**How it showed:** Two providers had the customer on their edge routers, and peered on their cores. When it fell silent, an upstream lost its routes again and again.

**Cause:** Each edge sent preference 0, and each core moved to the other's route. A route that became worse took a detour only if the backup was internal, so both withdrew from everyone, and then returned in step.

**Fix and cost:** The toss of [246](246-two-backups-never-settle.md) ends the flapping.

**Test:** `tests/system/deadlines/test_doubt_across_two_members.py`, and the story `Lockstep`.

**Left:** The upstream can lose the routes before they settle, so those tests are expected to fail.

**Failed attempts:** A detour for a lost preference kept a single route, but not 100,000 in 2 of 4 runs. It [made a loop](218-detour-makes-a-loop.md), and was undone.
