# ASPA

A customer without a prefix list can leak a few of its other provider's routes, and no limit notices. ASPA records can.
The procedure is that of draft-ietf-sidrops-aspa-verification, read in its text of July 2026. The draft's 24 worked examples are unit tests, taken
as APNIC's rpki-rtr-demo quotes them, and each is played with every choice of prepending ASes. None of Debian 12's routers has ASPA, so nothing else checks the verdicts.
[rpki-sources.md](rpki-sources.md) says how the records arrive.

## Where the verdict is made

| option | verdict |
| --- | --- |
| as a bit of the prefix's class, like origin validation | no new interface, but a path is verified for each prefix, catalogs lose their classes, and every change of a ROA walks the table |
| the records are an argument of `Filter::apply` | once for each path, but import needs a second notion of what has changed, and remembered classes go stale |
| **the filter is bound to the session, records included** | their fingerprint enters the filter's, so a change of records is an edit of the rules, which reloads already handle |

The ROA table carries the ASPA table of the same moment, so the router still gets one value. When both change, the affected routes are the union.

Until the first records come, an ASPA test adds a test of ROAs that every route passes. So it waits exactly as `if.rpki` does, with no timer of its own.
The first version judged the path before it asked whether to wait, and let everything through as `unknown`. The system test caught that.

## Choices of meaning

- A rule sees earlier rules' changes, but this test ignores `prepend`. From a route server, that puts the server's AS in the path, and valid routes would turn invalid.
- On iBGP the answer is `unknown`, and not an error, so that one policy can serve all neighbors. On export it is an error: the direction would be that of the wrong session.
- A path that does not start with the neighbor is invalid even without records, as the draft says.

## Speed

One customer sends 900,000 prefixes on 150,000 paths of four or five ASes, and 79,000 ASes have a record. These are milliseconds of the main thread's processor time,
as the least and the most of three runs on three cores of a busy machine. The rule for comparison is `if.path_contains`.

| | in UPDATEs | by catalog, from another Kestrel |
| --- | --- | --- |
| the rule for comparison | 161 to 180 | 53 to 85 |
| `if.aspa`, run for each listed path | 178 to 209 | 145 to 173, in six runs |
| `if.aspa`, with classes of listed paths | the same code | 95 to 98 |
| then 100 records change, and 1,200 routes go | 54 to 81 | 39 to 64 |

The first guess was that a listed path can have no class, since the verdict depends on what a later router puts before it. But a ramp from
either end meets the rest only at the tail's first AS. So that AS and the tail's own two verdicts, upstream and downstream, decide every longer path.
A customer's catalog then has at most six classes. A random test checks the claim.
