# A manual that a stranger can read

**The problem.** A model that reviewed 0.3.1 could not follow the known issues, or the pages on output and forwarding, until it had read the code.
They listed cases and gave no rule, and used private words where the field has its own. With the new features, the manual had grown to 35,000 words.

| option | verdict |
| --- | --- |
| Shorten the sentences, and keep every case | That is how the pages had become unreadable. |
| Give the rule and an example, and let `explain` and the error messages name the rare case | Chosen. The tests remain the record of each case. |
| One page for each reader | The reference would have been written three times. |

The manual now has guides with whole configurations, a reference, and an overview with a glossary. Its output comes from daemons that ran the guides' configurations.
The model that wrote it had read code, so it has not yet been tried by a reader who has not.

The figures of the old core are in [version-0.3](version-0.3), and [the reasons for departing from the RFCs](departures-from-the-rfcs.md) have their own file.
These reasons stood only in the manual, and still hold.

## The kernel's table

- Linux walks its whole IPv4 table for each nexthop object that is removed with its routes, which takes up to 0.2 s with 900,000 routes. So the routes of a small next hop are removed by name.
  Under `nexthop_compat_mode` it also walks for each object that gets a new gateway, so those routes are rewritten by name too.
- For the same reason, a link may have only so many small next hops with objects. Otherwise a lost carrier would cost a walk for each.
- Routes without a backup linger after a large loss because they often return, or are offered by an iBGP neighbor. One request can then give them all their new gateway.
- Linux keeps using a route whose link has no carrier, unless `ignore_routes_with_linkdown` is set. Writing the prefix's two halves beats such a route without touching it.
- Linux cannot replace a route only if it is ours, so another program's route with our metric can be overwritten.

## Routing

- A route takes no share of traffic if the business rules would send it to other neighbors than the best one. Otherwise traffic that a customer's route draws could leave through a provider.
- A customer with `default_route` gets no generated default while it may not have the learned one, because promise 4 allows only the installed route.
- Nobody has to be trusted to answer questions honestly, since a false answer only skips the hold.
- A route server passes on no link-local next hop, because it cannot check whose that is.
- A large route server sends no GRACEFUL_SHUTDOWN at a stop, because more than 10 million routes could not be sent in time.
- Before Linux 6.15, sessions use CUBIC whatever the host's default, because Linux then lets a quiet session resend often between 3 and 5 s into a cut.

## Cutting it by a quarter

With ordered repair, FlowSpec, TCP-AO and `doctor`, the pages other than the benchmarks and the known issues had grown to 29,200 words, against 22,000 at e0211dd8.
Each change had added its rare cases to the page that it touched. They were cut to under 21,500 words, in whole sentences:

| what went | where it is now |
| --- | --- |
| how a mechanism decides its rare cases | the README of its folder |
| cases that are also known issues | [that page](../docs/known-issues.md) |
| second examples, and files that repeat one in `examples/` | a link to that file |
| departures from the RFCs that no operator acts on | [their own entry](departures-from-the-rfcs.md) |
| FlowSpec's timings | [its entry](flowspec.md#speed) |

The first cut went too far. It dropped a clause that was the whole fix of [bug 1030](bugs/1030-catalog-shows-a-former-prefix.md), which a model that audited the bugs noticed.
A search of the bug files for fixes in the manual found four more (25, 199, 402 and the false detours), and all five were put back. No test guards such a sentence, so search there before a cut.

Moving the catalog protocol out of the manual would have saved 2,000 words, but it is a wire format that others may implement, so it stayed.

Every name in code font was looked up in the source, and none was wrong. About 200 defaults, limits and timers were compared with the code, and measured times were not measured again. Ten statements were wrong or incomplete, most of them in a condition or a list:

| the manual said | the code does |
| --- | --- |
| The send hold time is 480 s with catalogs. | The neighbor's offer of them, in any version, is enough. |
| Only a route server and a router with `[mrt]` never offer catalogs. | Sessions with feeds and collectors do not either. |
| Default routes are accepted from providers, siblings and iBGP. | They are accepted from feeds too. |
| With the baseline, a default route goes only to customers. | It goes to siblings too. |
| Any neighbor may have `blackhole`. | Peers, siblings, feeds and collectors may not. |
| The table holds 16 GiB of attributes. | It holds 134 million sets of them, and has no limit in bytes. |
| `tcp_mss` has no default. | It is 9176, except on loopback. |
| The margin of memory is an eighth. | It is at least 8 MiB. |
| Five things refuse an upgrade. | A lack of open files does too, and so does other large work. |
| All work on the table comes in slices. | Two passes of output do not. |

These cases stood only in the manual, and still hold:

- A full range does not forget a neighbor that is restarting gracefully.
- With TCP-AO, each end signs with the key that the other prefers as soon as it has that key, and unanswered calls try each key in turn.
- An upgrade keeps a session's catalog numbers and features, though it may free some numbers. Afterwards a neighbor is sent its routes again only if they differ.
- A stop with `graceful_restart = true` is an ordinary one if the file has moved or removed `[fib]`.
- With the default protocol, a start also removes what a crashed Kestrel 0.3 left with protocol 186.
- A drained customer's routes stay ahead of peers' and providers' for the first wait, with preference 1 or 2 on iBGP, so that providers see the community before any withdrawal.
- A rollback keeps drains and disables, and a neighbor that the reload closed by a lower limit may return at once. `reload --confirm` keeps the memory that the rollback needs.
- `wait established` fails while a range whose sessions a reload ended has had none since.
- Before an aggregate is withdrawn, its hidden specifics have up to 2 s to return. A standby route that has given way pauses for up to 2 s.
- If a resource limit is lowered below what the daemon uses, it closes the neighbors that need more, and then those with the most routes.
- Route server clients with `asn = "external"` or a span cannot name each other's addresses as next hops, and `remove_private_as` is an error for a client.
- `doctor` spares pure reflectors, route servers, collectors and anycast servers its finding `not_forwarding`.
- `kestrel-members` takes a connection that loses its `vlan_list`, just as another gains one, for a move. It makes `members.toml` as private as an overrides file with passwords.
- `bgpdump` shows only the first 8,192 prefixes of an UPDATE.
