# Announcing a part of a customer's prefix discarded its traffic

**Found by:** a model trying Kestrel as an operator would.

**Cause:** An own prefix got an `unreachable` route unless a wider route of the host led inward. No learned route counted.

**Fix:** It gets none while the nearest wider route in the kernel is a customer's. An index of own prefixes by /16 or /32 finds them when such a route comes or goes.
If the customer is at another of our routers, that router would send the packets back by our longer route. So they follow only once it originates the part too, and the log says so until then.
`discard_unused = true` and BLACKHOLE still discard.

**Test:** `tests/system/kernel/test_own_routes_discard_no_traffic.py`.

**Loops that the first fix made,** each seen on real daemons where e0211dd8 discarded:

| the wider route led | who sent the packets back | now |
| --- | --- | --- |
| to a sibling | the sibling, by our part | a sibling counts as another of our routers |
| through a third router to one that originates the part | the third, which preferred our part | the next hop must be on our link |
| by multipath to two routers, of which one originates the part | the other | every sharer must originate it |
| to a customer that accepts the part from us | the customer, for addresses without a longer route there | **still open**. The attempt is below. The manual says to use an export rule |

The second rule also discards between adjacent routers whose next hops are loopbacks, since nothing tells those from distant ones. The tests are in `test_own_routes_make_no_loops.py`.

**The attempt at the last loop.** [A patch](../experiments/keeping-a-part-from-its-customer.patch) keeps the part from that customer by a first export rule.
[A script](../experiments/part_comes_back.py) sends 64 packets to unused addresses of the part, and asks whether the customer still reaches an address that we use in it. Each case was run once.

| | one provider | the customer also buys from our provider |
| --- | --- | --- |
| e0211dd8, which discards the whole part | none loop | none loop |
| today | 64 loop | 64 loop |
| with the patch | none loop, but **the customer cannot reach our address** | **64 loop**, by way of the other provider |
| today, with two `ip rule`s set by hand | none loop | none loop |

So the patch breaks a customer that has lent us a piece of its block, which works at e0211dd8, and does not help a dual-homed one. It was not kept.
The two rules refuse packets for the part that come in from the customer, unless a longer route takes them. That is the likeliest fix, and it was not built into the daemon.
It needs a link that only the customer uses ([331](331-new-peer-closes-own-prefix.md) shows what happens otherwise), and a rule has slowed Linux's forwarding by a sixth, which would be paid just during an attack.

**Tried and dropped:** forwarding by the customer's route when we originate the very same prefix. It worked with real packets. But any customer that announced one of our prefixes then drew its unused space,
and the simulator's check that an own route wins in the kernel failed in 50 of 160 seeds. The manual says that case is discarded.
