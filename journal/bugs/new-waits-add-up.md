# Mute routers can slow a repair by more than 1.5 s

**Found by:** the story `Liars`, which harmless changes made fail. With 60 meshes in place of its 12, numbers 30 and 48 failed with no change at all.

**How it showed:** With every router mute, a withdrawal took up to 1.64 s longer to settle than with plain BGP. The target is 1.5 s.

**Cause:** A question waited 0.3 s for a reply, and only then began the timer that plain BGP has alone. So each router along the repair added 0.34 s, and the order of
messages decided whether there were four of them or five. A question that goes round a cycle of providers paid the same at each WAIT.

**Still open.** The worst of the 12 meshes is at 1.33 s, so a fifth router in its chain fails the story.

**Test:** `sim_tests --gtest_also_run_disabled_tests --gtest_filter='*LongRepairs*'` shows it.

**Failed attempts:** On a router that runs on time, let the first 0.1 s of the timer overlap the time to reply. In `Pacer::end_of_question` alone, that left a mesh with a cycle and a few liars at 1.45 s.
With the same in `Pacer::note_asker`, all 60 passed: the worst was at 1.34 s, and of the first 12 at 1.03 s. But an honest source then has 0.1 s less before its unconfirmed route
is announced, and two cases of the unit test `Asking` require that time. The waits would still add up along a longer chain.

Counting the 40 ms before the question as part of the timer kept `Asking`, and mended 48. But 30 stayed at 1.52 s, and 64 and 80 failed too, so it was not kept.
A router cannot tell a mute source from one whose link has just been cut in less than the time to reply, so only not asking would end the sum. No promise is broken: each hold keeps its limit.
