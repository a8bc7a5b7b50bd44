# A router that could not stand our capabilities never got a session

**Found by:** a model that played an old router.

**Cause:** After a refusal we left out only our private capability. No setting left out the role or extended messages. A router that hung up without a NOTIFICATION was offered the same for ever.

**Fix:** The offer shrinks in two steps: first the private capability goes, and then the newer ones that the neighbor does not offer itself. A refusal takes one step for good.

**Tried and deleted: guessing from hang-ups.** Every second hang-up in a row took a step too. Since most hang-ups have other causes, we then delayed our OPEN (RFC 4271's DelayOpen).
A neighbor that spoke first was offered what it offered. One that we had dialled, and that stayed silent for 1 s, got the shorter OPEN, and we started again if it proved to be a Kestrel.

The history check caught it, in `KeepsEveryPromiseThroughOverlappingReloads`. A router was dead for 9 s, and the relay hung up on each of three neighbors five times.
When it returned with `route_groups = false` and spoke first, they answered without catalogs. That session lost nothing, but the guess could do worse.
If both ends had seen hang-ups, and the called one was slow, it took the caller's shortened OPEN for an old router's and answered in kind.
Two Kestrels then kept a session without catalogs or roles. A unit test showed that.

Remembering that a neighbor was once a Kestrel was considered, but a restart forgets it. So only a NOTIFICATION now counts as a refusal, and both timers are gone.

A second try guessed only after six hang-ups, and started again if the neighbor's OPEN had anything that ours had left out. It passed its tests,
but two Kestrels that both guess would still agree on too little, so it was taken back too.

**The third try holds, by an invariant: only the caller guesses.** A called Kestrel always sends its whole OPEN, so the caller sees what it wrongly left out,
closes with a Cease, and calls again with everything. Of every eight calls that end in a hang-up, the seventh leaves out the private capability and the eighth the newer ones.
A guess that worked is kept for the next call. It needs no timer. A neighbor that was merely shut down for a while loses one more handshake, about 2 s, in one case of eight, or of four if it is a Kestrel that we have not met.

**The called end guesses too, by a wider invariant: never both on one connection** (bug 458). It counts only calls that brought an OPEN, and starts again whenever that OPEN differs from the last.
A calling Kestrel changes its guess with each hang-up, so six equal OPENs in a row are never guesses, and its whole OPEN shows what must not be left out.

**A caller that hangs up before its OPEN** now counts too, if it has acknowledged ours and closed in order, and if our own calls are not being hung up on. A health check that reads our OPEN looks the same, so the guess must be harmless.
A guess holds only for an OPEN that we had seen before we guessed. A first one gets a Cease, which ends a calling Kestrel's own guess, and the old router gets its session with its eighth call.
The price is one more handshake for one neighbor in four whose address also runs such a health check. The test is `tests/system/sessions/test_caller_hangs_up_before_its_open.py`.

**Not done:** A caller that resets the connection is not guessed at (see [588](588-guess-locks-us-out-of-openbgpd.md)).
An attempt counted such resets for the neighbor's own calls only, since an idle router makes none ([the patch](../experiments/guesses-about-the-host.patch)). It passed the marked test.
But a health check that connects and resets looks the same. After 8 to 15 of those from a sound neighbor's address, its next call got a Cease in two cases of eight, and in none without the attempt. So it was not kept.
RFC 5492 §3 suggests an OPEN with no capabilities at all. That would silently lose IPv6 and four-byte AS numbers.

**Test:** `tests/system/test_refused_capability.py`, and `HangUps` in `tests/unit/session`.

**Regression,** found by a model testing that. Any changed OPEN got the Cease, so an old router needed eight calls after its graceful restart. Only a first OPEN gets it now (`test_restarted_old_router_is_turned_away.py`).
