# Which internal routes are our own

Version 0.1 sent every internal route with an empty path to other ASes. A BIRD colleague that
exports its statics, as many do, thus had its default route and its private space announced to
transit. An empty path must now be positively meant for the outside, and routes that a Kestrel
originates must stay so, also in a member that upgrades one router at a time. Version 0.1 sends them
with an empty path, LOCAL_PREF 400 and nothing else, exactly as a BIRD could.

| sign of an own route | BIRD's statics at 100 | at 400 | from 0.1 | through BIRD as reflector | while draining |
| --- | --- | --- | --- | --- | --- |
| LOCAL_PREF 400 | stay in | **leak** | known | known | **withdrawn** |
| the tag alone | stay in | stay in | **withdrawn** | known | known |
| the neighbor is a Kestrel | stay in | stay in | known | **withdrawn** | known |
| **the tag; or else straight from a 0.1, at 400 or drained** | stay in | stay in | known | known, unless from 0.1 | known |

LOCAL_PREF alone was the first idea. But the manual told operators to fit colleagues of another make
to Kestrel's scale, and the lab's own BIRD gave its statics 400.

A 0.1 is known by its OPEN: four-byte AS numbers, route refresh and extended messages, and no
capability that it lacked. BIRD and FRR add enhanced route refresh and more unless told not to, and a
look-alike must also use 400. Such a neighbor sends an empty path without ORIGINATOR_ID only for what
it originates. What it reflects may be anybody's, and it strips the tag from empty paths, so
reflectors are upgraded first. The exception can go once 0.1 need no longer be supported.

## Default routes without a test for each prefix

Rejecting a customer's default with a built-in rule would have made every customer's and peer's
filter depend on the prefix, which means decoding and classifying each one. Instead the encoded
prefixes are scanned for a length of zero, sixteen bytes at a step, and only an UPDATE that has one
is taken apart.

A list lets the default in only by an entry of its own. `0.0.0.0/0 le 24` contains it too, but people
write that to limit lengths.
