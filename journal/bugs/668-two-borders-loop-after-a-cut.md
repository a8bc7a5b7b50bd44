# Packets loop between two borders after a provider's link is cut

**Found by:** the benchmark of an ISP with two borders and full tables.

**How it showed:** Packets circled for up to seconds, or for 0.2 to 0.3 s with `send_backup` on an idle machine. The test pauses the second border, and sees them expire.

**Cause:** The first border loses its routes at once, and falls back on a wider route or a backup through the second. The second still forwards to the first, until it has read the withdrawals and told its kernel.

**Still open.** It ends by itself, so promise 3 holds. [The record of ADD-PATH](../add-path.md#shortening-the-loop) has the four changes that shortened it, with their times. Nothing more was built for this entry.
While routers forward by the destination alone, the second cannot know before it is told. The first could only drop those packets, which loses them just the same. A tunnel to the exit would save them, and Kestrel has none.

**Test:** `tests/system/kernel/test_two_borders_loop_after_a_cut.py`, marked.
