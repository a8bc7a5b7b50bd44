# A route's backup in the kernel had the route's own next hop (open behind two reflectors)

**Found by.** A model testing the core. Version 0.3.1 has the first case too.

**How it showed.** A provider had a session for each family over one link, and the link lost its carrier. Or two ADD-PATH reflectors each sent two exits, and the IGP lost the nearer. Another exit offered all 40,000 prefixes, but they had no route for 0.6 to 1 s.

**Cause.** The backup was the same next hop from the second session. Both members of the group went together, and Linux deleted the group with its routes.

**Fix.** If the backup leads to the same router as the only route in use, the best usable route to another router takes its place, among those of neighbors that may not have our route. So the route in use is no customer's, and the backup is a provider's, a peer's or a route server's. Such a neighbor cannot send the packets back, whichever of the two fails, the next hop or only its session.

**A wrong guess.** At first any eBGP route counted as safe, since its path does not pass through our AS. A model testing the fix put two siblings at an exchange and killed one of its two route servers. Each sibling had the other as its backup, and packets looped for 0.15 s. `test_no_backup_that_may_fail_with_the_session` fails with that version, and the tester's script now loses no packet.

**A second one.** With one of two route servers killed, packets then went to a provider that had the routes only from that server, and were lost for 0.09 to 0.17 s. A route server forwards nothing, and many lose it at once, so its routes keep the other server's as their backup, as before the fix.

**Cost.** When just one of the two sessions ends, packets take the other exit until the routes are rewritten. They used to stay where they were, and are lost for that time if the other exit has just lost the route too. Choosing a backup takes one more comparison of next hops, and no time was measured.

**Test.** `tests/system/kernel/test_backup_is_the_same_router.py`. Both cases with the provider fail without the fix, and the finder's script for them now loses no route. `test_two_reflectors` is marked.

**What stays open.** For a customer's or a route server's route, or if the only other exit is an iBGP route or a sibling's, the backup is still the same next hop. Behind two reflectors, the finder's script showed 0.47 s without a route.

**The attempt.** [A patch](../experiments/backup-at-another-ibgp-exit.patch) to the first version of the fix lets an iBGP route take the backup's place too. It was built and run with 40,000 prefixes and two scripted reflectors, once for each case.

| failure | without the patch | with it |
| --- | --- | --- |
| the IGP loses the nearer exit | no route for 0.47 s | no route is lost |
| one reflector's session ends | no packet moves | the last prefix goes to the farther exit for 0.17 s |

It was not kept. Nothing is withdrawn when one reflector ends, so routers on the way to the farther exit still prefer the nearer one, and would send those packets back. That loop was reasoned and not run. It would come with every restart of a reflector, which is harmless today. A group of three, with the twin before the other exit, would serve both cases, but the pool of nexthop objects knows only one backup.

**Also open: a link-local second session.** Over such a session, IPv4 routes have the router's IPv6 address as their next hop, so the two are not seen to be one router. `test_second_session_is_link_local` is marked. [A patch](../experiments/backup-twin-by-identifier.patch) that also compares the AS and the BGP identifier was built, and passes that test and the others of its file. It came too late to be tried further, and is not applied. By reading, it would also pass over a parallel link to the same router, which is the better backup, so it should compare the links too.
