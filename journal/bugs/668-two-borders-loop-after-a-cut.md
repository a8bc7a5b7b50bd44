# Packets loop between two borders after a provider's link is cut

**Found by:** the benchmark of an ISP with two borders and full tables.

**How it showed:** Packets circled for up to seconds, or for 0.2 to 0.3 s with `send_backup` on an idle machine. The test pauses the second border, and sees them expire.

**Cause:** The first border loses its routes at once, and falls back on a wider route or a backup through the second. The second still forwards to the first, until it has read the withdrawals and told its kernel.

**Still open.** It ends by itself, so promise 3 holds. [The record of ADD-PATH](../add-path.md#shortening-the-loop) has the four changes that shortened it, with their times.
While routers forward by the destination alone, the second cannot know before it is told. The first could only drop those packets, which loses them just the same. A tunnel to the exit would save them, and Kestrel has none.

**An attempt by the incoming link** rests on this invariant: a packet from the other border is never sent back to it. It was set up with `nft` and `ip` beside the real daemons, in the marked test's network, and was not built into Kestrel.
The second border marked the packets from the first one's MAC address, and a rule sent those to a table of their own. The results were the same with a wider route and with `send_backup`.

| that table has | of 64 packets, delivered | expired in a loop |
| --- | --- | --- |
| no such table, as today | 0 | 64 |
| a blackhole | 0 | 0 |
| the second border's own eBGP route | 64 | 0 |
| the same, with a core router on the first border's way to the second | 0 | 64 |

So it works only between adjacent borders: otherwise the packets circle between the first border and the core router, which has not been told either. It would also need a second full table in the kernel, and an `ip rule` in the way of every packet.

**Test:** `tests/system/kernel/test_two_borders_loop_after_a_cut.py`, marked.
