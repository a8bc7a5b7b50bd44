# An IPv4 subnet on one end of an unnumbered link lost all IPv4 over it

**Found by.** A model testing the set-ups that operators have.

**How it showed.** One end got 169.254.7.7/16, or a port's subnet. It became the next hop of every IPv4 route, and the other end sent their packets to its default gateway.

**Cause.** Any IPv4 address with a subnet came before the IPv6 next hop.

**Fix.** Between link-local addresses, a neighbor that takes an IPv6 next hop always gets one. So does any such neighbor in place of an address of 169.254.0.0/16.

**Test.** `tests/system/kernel/test_unnumbered_link_with_ipv4_subnet.py`.

**Cost.** Such sessions have IPv6 next hops even where both ends share an IPv4 subnet. Between global IPv6 addresses the link is still taken to have the same subnets at both ends.

**Between global addresses,** only the receiver can know that the subnet is missing. RFC 4271 §6.3 puts an adjacent eBGP neighbor's next hop on its link. So if the host has no route for such an IPv4 next hop,
or only a default over another link, the packets go to the session's address. Next hops from route servers, their clients and `set_next_hop` are resolved as before. The test is in `test_wrong_guesses_about_the_host.py`.

**Rejected.** Always sending an IPv6 next hop would mend other makes too. But a route server could then no longer pass those routes to clients without RFC 8950.
Over iBGP the next hop may be a dead router's, so the sender must not stand in for it. Both cases stay open.

**Regressions,** found by a model testing that fix. The sender also stood in for a third party that the IGP had lost, and `plan` let it stand in for a new rule's next hop. `test_sender_stands_in_too_often.py` has both.

**Two attempts over iBGP** were built and run on real daemons. Each passes the marked test, and breaks a set-up that works today, so neither was kept.

| attempt | what it broke |
| --- | --- |
| The receiver lets an adjacent iBGP neighbor stand in, as over eBGP | A router that sets a third party's next hop, which the receiver reaches by its default, drew the packets to itself |
| The sender gives an IPv6 next hop to a Kestrel that does not reflect | The same, since `set_next_hop` replaces only a next hop of its own family. And an import rule that tests the IPv4 next hop rejected every route |

The receiver cannot tell the sender's own address from a third party's, and the sender cannot tell that the subnet is missing. A fix needs one of them to say so, which BGP has no field for.

**The fix over iBGP** asks the link. The receiver has Linux send ARP requests for such a next hop on the session's link, and takes it to be there while it answers. A third party elsewhere does not answer, and keeps the default route.
At most 32 are sought, every 8 s at length. The tests are in `test_next_hops_are_known_not_guessed.py`.
It cannot help on a tunnel without ARP, or where the end that lacks the subnet runs other software.
