# How colleagues learn that a route is to be discarded

One key on the customer's session has to make every router of the AS discard. But BLACKHOLE alone
cannot tell a colleague so, since any neighbor may send it, and version 0.1 passes it on.

| sign | a peer's BLACKHOLE | a customer's, without the key | with no key anywhere |
| --- | --- | --- | --- |
| BLACKHOLE alone | **discarded, and sent to providers** | **the same** | **changes** |
| with the customer tag, which the border omits unless it has vetted the route | ignored | ignored, unless the border runs 0.1 | **own blackholes change, and so do the bytes sent** |
| a discard next hop, as in RFC 5635 | ignored | ignored | unchanged, but every host needs a route: not one key |
| **with the customer tag and a second one** | ignored | ignored | unchanged |

Both tags are required, so that a peer cannot forge a request through a border that removes only the first.

The border adds NO_EXPORT for colleagues of other makes, and so a Kestrel has to disregard it on a tagged
request. A customer's own NO_EXPORT would be lost in that. It travels as NO_EXPORT_SUBCONFED, which means the same
outside a confederation and needs no third tag.

A next hop that discards could have been a kernel `blackhole` nexthop object. As a verdict of import it shares
the request's code instead, and `plan` and `explain` see it without more work.
