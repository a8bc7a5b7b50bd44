# A client could not name a client from a range as its next hop

**Found by** a model testing the route server and the connectors.

**How it showed.** Two routers of one member called from a `range`, and one gave the other's address as the next hop. The route
was rejected: "the next hop is not an address of the client's AS". With both listed by `address` it was accepted.

**Cause.** The addresses of an AS were pooled when the configuration was read, and callers are not known then.

**Fix.** The roster adds the callers to their AS's pool: when one has its first session or is forgotten, and on a reload, which `plan` shares.
Routes are then judged again, so the order of the calls does not matter. This covers a listed client that names a caller, and
a member with a range in each family. The range itself is not pooled, since it may cover hosts that are no clients. Nor are
unnumbered clients, whose link-local addresses mean nothing on another link.

**Test.** `tests/system/connectors/test_range_clients_next_hop.py`, and `RangeOfClients` in `tests/unit/router/range_test.cpp`.

**Broken by the first attempt.** It caused [184](184-range-of-clients-stalls.md) and [186](186-refused-caller-is-a-next-hop.md).

**Cost.** A new caller makes the server judge its AS's routes again.
