# A reload that added a peer before its link made an own prefix a black hole

**Found by.** A model trying to break the fixes of the kernel's table. The fix of [234](234-idle-provider-opens-own-prefix.md) caused it.

**How it showed.** Our /48 lay in a static /32 towards the core. A reload added a peer with an address in the /32, and the /48 became `unreachable`.

**Cause.** The /32 was taken for the way to the peer, and so the core for an exit. The core was a neighbor only by its IPv4 address.

**Fix.** A distant provider or peer that a reload adds beside other neighbors makes no exit until it has had a session. At a start, a gateway on an internal neighbor's link
may be that neighbor if it is link-local or of the other family.

**Test.** `tests/system/kernel/test_new_peer_closes_own_prefix.py`.

**Cost.** If such a gateway does lead to the provider, the unused space of an own prefix inside that route can circle until their first session. That has no test. It is the smaller harm,
since the black hole took the used space too. The cost of 234 remains.

`discard_unused = true` rules that circle out; see [234](234-idle-provider-opens-own-prefix.md).

**Second fix.** The guess depended on whether a reload or a start had brought the neighbor, so one file gave two results. That is deleted. Before its first session, only the way to a *provider* is an exit,
since a provider's address and our prefix may both come from its block. The tests are in `test_wrong_guesses_about_the_host.py`.

**No guess can be right for all.** Take a /32 routed to a gateway that is no neighbor, with our /48 and a silent neighbor inside it. If the gateway is our firewall, the /48 must follow it. If it is the neighbor's router, the /48 must not.
The host and the file are the same in both. So the guess is still wrong for a provider numbered from our block, now also when a reload adds it, and for a multihop peer whose block holds our prefix, now also at a start. Both have marked tests.

**Both other guesses were built and run,** against the 22 cases of `test_wrong_guesses_about_the_host.py`, `test_new_peer_closes_own_prefix.py`, `test_idle_provider_opens_own_prefix.py` and `test_discard_unused.py` that concern own prefixes.

| before its first session, the way to a distant neighbor is an exit | cases that fail |
| --- | --- |
| for a provider only, as today | 2 |
| never | 5, all with unused space that can circle |
| for a peer too | 3, all with the whole prefix discarded |

None can pass all. The marked `provider` case and the unmarked control of `test_unused_space_goes_to_a_provider_that_a_reload_added` have the same route and the same silent provider inside it, and ask for opposite results.

**Two ways without a guess** were tried with real packets ([the script](../experiments/unused_space.py)). One follows the wider route, but drops what comes back over its link. The other would send a probe, and discard if that came back.
The table gives the packets lost of 64 for used space, and how often our router forwarded one packet for unused space.

| the wider route leads to | follow | discard | drop what comes back |
| --- | --- | --- | --- |
| our firewall, whose default leads back | 0 lost, 33 turns | 64 lost | 0 lost, 1 turn |
| our firewall on the provider's link | 0 lost, 32 turns | 64 lost | **64 lost** |
| a peer | 33 turns | 0 turns | 1 turn |
| a peer that returns it by another provider | 21 turns | 0 turns | **21 turns** |

Dropping what comes back closes the whole prefix in a network that works today. A probe comes back in all four, as the first column shows, so it would close both firewalls' prefixes. Neither was built into the daemon, and the two cases stay open.
