# Several paths from one neighbor, and to one

## The problem

A border that has another border's route installed offers nothing for that prefix. When the other loses its provider, a third of a full
table has no route for 5 to 8 s. A reflector likewise shows its clients one exit. `send_backup` and ADD-PATH (RFC 7911) mend that,
but the table has one offer for each source, and two bits for each recipient. Neither was to grow, and no hot path was to get slower.

Options without figures were dropped on paper.

## Receiving

| option | why not |
| --- | --- |
| The identifier in the offer | A sender may give every prefix its own, and then no offer or row is shared |
| A source for each identifier | For the same reason, there could be millions |
| Several offers of one source in a row | Every use of `offer_of` would change, in the hottest loops |
| **A source slot for each position:** a prefix's first path, its second, and so on | built |

Each further slot is a whole source, so loss, doubt, staleness, reloads and the kernel's next hops needed only a loop over `Neighbor::slots()`.
The identifiers are in a side table, by slot and prefix. An entry counts only while the row has that slot's offer. So the expiry of stale routes,
and the reuse of prefix ids, need not tell the side table. The price is that each UPDATE enters the table alone, without batches, series or labels.

- After a restart, an unknown identifier takes a stale path's slot. In a vacant one, the same route would change its source at End-of-RIB, and be held.
- The 257th path of a prefix ends the session, as `max_prefixes` does. Ignoring it would leave a hole once the others were withdrawn.
- Slots follow the order of arrival, so the next hop now breaks a tie between one neighbor's paths.
- A customer's limit on origins is counted for each slot alone.
- BMP reports positions as identifiers, since a slow collector hears of a withdrawal after its slot has been reused. MRT has the real ones.

## Sending

| what is recorded | a new export policy, a refresh, an upgrade | memory |
| --- | --- | --- |
| For each row, the sources whose paths are held, as for a route server's clients | Each needs its own code: the old policy kept for comparison, a filter's refusals by prefix, a digest for the handover | little where rows are large |
| **For each prefix and path, the source and a 48-bit digest of the bytes** | All are "mark the prefixes, and send the difference" | 8 bytes a path for each recipient |

The second was built, because one comparison replaces those mechanisms. A change is missed if two digests collide, about once in 10^14, and the seed is secret.
Its price was that recipients shared nothing, until [groups](path-groups.md) came.

The identifier is the number of the path's cell, and not its source's slot. Slots are renumbered by an upgrade. And when the best of two paths is lost,
the third takes its cell in one UPDATE, so the neighbor never holds fewer or more than two. `send_backup` is the same with one cell and no identifier.
A reload turns it on by copying what the outbox says is held.
Cells do not survive a graceful restart, which RFC 7911 §5 allows. In 9 restarts of a reflector out of 18, its clients' routes changed and ended as they began.
None did in 12 where each prefix had one origin.

No timer was added. Announcements wait for the kernel through `Waits`. Meanwhile a lost path is withdrawn at once, unless it is the recipient's
only one: that waits for its successor, until the row's usual deadline. iBGP neighbors and a server's clients are not kept waiting by holds.

| 900,000 prefixes, four to an UPDATE: processor seconds | first table | second table | loss of the first | MiB |
| --- | --- | --- | --- | --- |
| received plainly, from two neighbors | 0.17 | 0.11 | 0.05 | 48 |
| received with identifiers, from one (the loss is of both) | 0.46 to 0.59 | 0.50 to 0.69 | 0.09 to 0.11 | 57 |
| sent to 1 plain client; to 10 | 0.20; 0.25 | 0.13; 0.18 | 0.13; 0.15 | 48; 49 |
| sent to 1 client with ADD-PATH; to 10 | 0.48; 1.7 | 0.34; 2.9 | 0.16; 1.1 | 63; 199 |

## Wrong guesses

- **A backup is always safe to use.** While a provider restarted gracefully, its stale routes ranked last, so its border turned to the other border's backup.
  That border was still sending the packets back. Now a stale route does not yield to an iBGP route that it would otherwise beat, if the session has
  either key, and is never sent as a backup. If the provider has really stopped forwarding, that costs what it costs without the keys.
- **Marking everything is enough for a new export policy.** A reload that opened a filter and removed 50,000 own prefixes sent 35,354 of them first. Own routes now wait, as for other recipients.
- **Looking at held prefixes first keeps a swap within the neighbor's limit.** An import policy's walk finds its withdrawals late: a neighbor held 78,208 prefixes where both files gave it 65,536. Hence `SwapGate`.
  Unlike `Ceilings`, it also keeps a lone new prefix waiting during a walk.
- **A row that waits is always woken.** One that split twice in a turn was woken only in two of its three parts. The outbox did not mind, since it marks every part itself.
  But in 5 runs of 12, a router never sent 14 of its own prefixes to its reflector. A wake-up now follows splits and merges.

## Lost packets

Two borders with 900,000 prefixes each from BIRD. All six routers and the probes shared two cores of a busy machine, and each figure is one run.

| seconds lost with `send_backup`: mean, and the worst address | |
| --- | --- |
| a provider restarts gracefully, before the rule for stale routes | 2.0, 6.0 |
| the same, with it | 0, 0 |
| a provider's link is unplugged | 0.6, 1.8; and 4.7, 13 in a run beside compilers |
| the same with 200,000 prefixes, in four runs | the worst: 0.56 to 2.0 |

The target for an unplug is under 0.5 s for every address. We hoped that the busy cores explained the miss, but they do not.
These runs, at 09b65b74, had six cores, while other tests used the same kernel. Each row is one network, unplugged several times.

| prefixes | seconds lost by the worst address | by the mean address |
| --- | --- | --- |
| 200,000 | 0.46, 0.24 | 0.05, 0.03 |
| 900,000 | 2.52, 2.13, 1.93, 2.56, 2.10 | 0.72, 0.64, 0.60, 0.72, 0.92 |

So the first version missed the target by far with a full table. Packets circle until the second border has read the withdrawals and tipped its latch.
One further run logged each batch for the kernel and the latch's tally. Its worst address lost 1.46 s.

| seconds after the unplug | event |
| --- | --- |
| 0.011 | The first border hears of the lost carrier. It asks the kernel for its failover 4 ms later. |
| 0.06 | The second border's table has moved the first of the 302,100 routes on its latch. |
| 0.5; 1.0 | It has moved 67,000; 161,000. |
| 1.47 | It has moved them all, and tips the latch. By then it has rewritten 147,000 routes one by one. |

So detection and the tip are quick, and the time goes into passing on withdrawals, at only 200,000 a second.
Half a second in, the first border took in the kernel's outcomes only every 25 to 30 ms, and the second moved about 4,000 routes in that time.
We guessed that the cause was long turns at the first border, each of which sent only one round of `PathSender::fill`.

## Shortening the loop

A profile showed that the guess was true, but was only one of four causes. BIRD sends its table in no useful order, so each of the 900,000 prefixes has a row of its own.
These costs are from a busy machine.

| cause | cost | change |
| --- | --- | --- |
| Withdrawals followed the sweep, and two thirds of them moved no packet | The sweep alone takes 0.6 s | `stranded_prefixes.hpp` finds the third that the other border uses, without deciding any row |
| A turn swept 32,768 rows, but sent one round of about 8,000 withdrawals | Most were sent after the sweep | Stranded prefixes get several rounds a turn, while the socket has room |
| The second border encoded each unchanged backup again when it was installed, and at each wake-up | 7 ms of the 40 that 16,000 withdrawals took, for the wake-ups alone | Those events no longer mark a prefix that is held |
| It ran its customers' export rules on waiting rows that those had already refused, and ruled on each row again when the kernel fell behind | Up to 12 ms of the 40 | Both are skipped |

The floor for this design is the second border's import and decision of 300,000 withdrawals, which took 0.3 s on the busy machine.

| 900,000 prefixes | machine | seconds lost by the worst address, in six unplugs |
| --- | --- | --- |
| before (eac4b25f) | 32 idle cores | 1.89, 1.19, 1.27, 1.25, 1.23, 1.54 |
| the first three changes, and no rules run for refused rows (90613121) | the same, in turn | 0.59, 0.69, 0.40, 0.43, 0.48, 0.72 |
| all four (0922d23f) | 5 cores, at a load average of about 100 | 0.99, 1.16, 1.06, 1.06, 1.50, 0.89 |
| all four (7e39be7b), four unplugs | another machine's 32 idle cores | 0.32, 0.24, 0.31, 0.28 |

**So the target is met on an idle machine, and not on a busy one.** The changes were not timed apart.

Two things were not tried. The second border could put off all bulk output while a latch fills, which would delay its own withdrawals.
And a route that is replaced by another provider's, not withdrawn, still goes at the pace of the sweep.
Only forwarding by the incoming link, or a tunnel to the exit, would remove the loop altogether.
