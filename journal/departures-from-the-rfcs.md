# Why Kestrel departs from the RFCs

[The manual](../docs/standards.md#departures) has the main departures. This file has the whole list, and the reason for each choice.

## Sessions

| RFC | Kestrel | because |
| --- | --- | --- |
| 4271 §10 | has a hold time of 9 s, redials after about 2 s, and waits 15 to 45 s for an OPEN | cuts and heals must be noticed in seconds |
| 4271 §4.2 | refuses a hold time of 0, unless it is configured too | a silent cut would never be noticed |
| 4271 §6.5 | runs the hold timer from when bytes arrived, read or not. It excuses silence that its own full buffer caused, and waits longer after a cut | after a pause, only a fresh keepalive is a sign of life |
| 4271 §4.4, §8.2.2, §10 | sends keepalives without jitter, also between UPDATEs, and every second while BFD is not up, or takes over 1 s to fail. Part of a marker may go ahead of its message | they show whether the link is cut |
| 4271 §4.4 | may send two keepalives within a second, and several during an upgrade | a second thread sends one when the first is late |
| 4271 §8.2.2 | accepts a call at once after a session fails, except after a limit | a restarted neighbor should not wait |
| 4271 §6.8 | delays confirming an OPEN, by up to two thirds of the hold time and at most 30 s, while a connection that would win is opening | each end could close the connection that the other kept |
| 4486 §4 | closes an unknown, disabled or duplicate caller without a Cease | a stranger should get no answer |
| 4486 §4 | backs off only after 6/1, 6/8 and a refused OPEN, and by default never gives up | recovery must need no operator |
| 5492 §3 | retries without its private capability, and then without the newer ones that the neighbor lacks, but never without all. It does so after 2/0, 2/4 or 2/7. It also does so after six hang-ups by a neighbor that has read our OPEN, and `route_groups = false` leaves out the private capability | it would silently lose IPv6 and four-byte AS numbers |
| 4724 §4.2 | lets a new connection replace a session only if it has the same identifier and asks for graceful restart | any other may be from a second speaker on that host |
| 7911 §4 | ignores only the family, and not the whole capability, for an unknown ADD-PATH value | FRR writes 0 for a family in which it is off |
| 8810 | offers the experimental capability 239 by default and 240 on iBGP, and uses the unassigned message type 240 once both ends agree | two Kestrels must find each other, and no type is set aside for private use |
| 9687 §6 | has a send hold time of 60 s for a neighbor that does not offer catalogs, not 8 minutes | a stuck neighbor keeps dead routes for that long |
| 9687 §4.3 | restarts that timer on any byte sent, and runs it only while output waits | a slow reader is not stuck |
| 2918 §3 | ignores a refresh whose reserved byte is set | RFC 7313 uses those as markers |
| 9234 §6 | states a role on every external session, except to siblings, collectors and feeds | the business rules need one. Use a session for each relationship |
| 5082 §3 | sends with TTL 255 on every session | multihop then needs no setting |
| 4861 §6 | both solicits and advertises on an unnumbered link, every 3 s and without jitter, until the session is up | it must find the neighbor quickly, and any other advertiser on its own host |

## Receiving and choosing

| RFC | Kestrel | because |
| --- | --- | --- |
| 4271 §6.3 | accepts a next hop off the shared subnet, unless it is unspecified, multicast or ours | neighbors need no shared subnet |
| 4271 §6.3 | filters meaningless prefixes only with `internet_baseline` | private networks use reserved space |
| 4271 §6.3 | checks the first AS only with `internet_baseline` or as a route server, but always rejects an empty external path | route servers add no AS, and an empty path would pass for our own |
| 4271 §5.1.5 | takes a missing LOCAL_PREF as 100 | the route is usable |
| 4271 §9.1.1 | prefers its own routes to all, and sends them inside with LOCAL_PREF 400 | our own prefixes must beat a customer's route |
| 4271 §9.1.1 | restricts who may send a default route | a customer's would beat the provider's |
| 4271 §9.1.2 | resolves next hops and compares their cost only with `[fib]`, and never through a BGP route | nothing is forwarded otherwise, and recursion can loop |
| 4271 §9.1.2, §5.1.5 | ranks a suspect link's routes last or excludes them, whatever their preference, and sends them inside with LOCAL_PREF 0 | the session outlives the link by seconds |
| 4271 §9.1.2.2 | compares all MEDs with `med = "always"`. By default it [removes them at the border](meds.md), which that section allows | routes could otherwise flap for ever (RFC 3345) |
| 4271 §9.1.2.2 | breaks a last tie by port, AS and the order of neighbors | several sessions may share an address |
| 4486 §4 | sends Cease 6/1 without the family and the limit, and also for too many origins | its limits need not be of one family's prefixes |
| 7606 §6 | logs only 8 prefixes and 512 bytes of a malformed UPDATE | a neighbor must not fill the disk |
| 7606 §7.13, §7.15, §7.16 | treats the attributes for traffic engineering, IPv6 extended communities and ATTR_SET as unknown | it implements none of them |
| 6811 §3 | lets no rule set the validation state | an earlier rule can accept the route |
| 8538 | removes stale routes after any Cease | an operator who resets a session expects its routes to go |
| 8955 §6 | validates a FlowSpec rule by the first AS of its path, and not by its originator | no reason was recorded; [its entry](flowspec.md#validation) has the method |
| 9774 §3 | cannot be told to allow an AS_SET | its rules see a path as one sequence |

## Sending

| RFC | Kestrel | because |
| --- | --- | --- |
| 4271 §9.2.1.1 | has no minimum interval between advertisements, but holds a backup after a loss | a fixed interval slows every repair |
| 4271 §9.1.3, §9.2 | may withdraw a prefix for which it has a backup | a dead route must go in time |
| 4271 §9.2 | may repeat an advertisement after a change that came back to the same bytes | it keeps no copy of what was sent |
| 4271 §9.1.3 | sends no route to a neighbor whose AS is in the path, unless it is a collector or has `shared_as` or `replace_as` | the neighbor would drop it |
| 4271 §5.1.3 | sends its own next hop on internal sessions too, except on reflected routes | no interior protocol is then needed |
| 4456 §10 | replaces a reflected next hop that is only link-local | it means nothing on another link |
| 2545 §3 | lacking a global IPv6 address, sends the link-local one twice, or without `[fib]` the IPv4-mapped one | both families then work with no setting |
| 8950 §5 | gives IPv4 routes an IPv4 next hop on sessions over IPv6, if the interface has one. A neighbor with RFC 8950 gets none on a link-local session, nor a /32 on the link or one of 169.254.0.0/16 | any neighbor on the subnet can use that |
| 7705 §3.3 | always applies "No Prepend Inbound" and "Replace Old AS" | paths would grow by one AS |
| 8654 §4 | withholds a route that is too large, without discarding attributes first | those are a few bytes |
| 9234 §5 | leaves a private AS number in only-to-customer | the same section forbids changing it |
| 9234 §5 | adds only-to-customer when it sends a route on, so MRT and BMP do not show it | it need not be stored |

## The route server

| RFC | Kestrel | because |
| --- | --- | --- |
| 7947 §2.2 | drops attributes that stay in one network | their own RFCs say so |
| 7947 §2.2.1, §2.2.2.1 | lets a rule set the next hop, and a control community prepend | blackholing needs the first, and a member cannot prepend for one peer itself |
| 7947 §2.3.2.1 | filters for a client after deciding, so a MED can sway what it gets | one ranking serves all clients |
| 1997 | passes a blackhole request to its clients in spite of NO_EXPORT, and any route with `pass_no_export` | members mean that community for their peers |
| 7948 §4.8, 2545 §3 | passes on only the global next hop of a route that has both | it cannot know whose the link-local one is |

## RPKI, BFD and monitoring

| RFC | Kestrel | because |
| --- | --- | --- |
| 8210 §6 | redials within 30 s, refreshes by half the expiry time, accepts expiry times under 600 s, and takes the default for a timer of 0 | new invalid routes pass until the cache is back |
| 8210 §7 | begins each connection in version 2, and steps down one at a time. It stays in a lower one only with a cache that names the version as the fault, answers in it, or turns the higher down twice | version 1 has no ASPA, version 0 no expiry time, and the cache may only have been restarting |
| 8210 §8.1 | asks for all records on each connection | it then survives a cache's restart with no gap |
| 8210 §5.6 | ignores a duplicate or an unknown withdrawal in a full transfer, and otherwise reconnects without an Error Report | a full transfer puts both in step |
| 8210 §5.6, §12 | logs and skips a record with impossible lengths, and an ASPA without providers or in an old draft's layout | without the other records, every invalid route would pass |
| 8210 §10 | pools all caches, and keeps a removed one's records for 30 s at most | losing one should change nothing, but it may have been wrong |
| 5880 §6.5 | also polls when a packet is overdue, and may answer a Poll an interval late | the first reveals a one-way cut, and the second saves wake-ups |
| 5880 §6.8.3, §6.8.7 | starts no Poll on leaving Up, and sends one packet early when BGP comes up | no timer is at stake |
| 5880 §6.8.3 | may start a Poll one interval after the last, even if the round trip is longer | a late Final misleads it only if the new Poll is lost too |
| 5880 §6.8.1, §6.8.16 | sends AdminDown only once when it restarts BFD or stops, and for 3 s when BFD is turned off | the next session must not wait |
| 5880 §6.8.4 | goes down an interval late if its own thread stalled, and by default up to 3 s late while it looks for another daemon on its port | the host may have been paused, or that daemon may have taken the packets |
| 5880 §6.8.1 | keeps its discriminator until a reboot for a neighbor with `graceful_restart = true` | it can then end the old session after a crash |
| 5880 §6.8.6 | ignores an AdminDown from the neighbor's earlier session | that session repeats its farewell while the new one runs |
| 5881 §4 | uses one source port for each local address, or `bfd_port` | routers behind one address are told apart by port |
| 5881 §3, §6 | binds no session to an interface, and knows a new one by its two addresses | BFD then takes BGP's path, and a detour fails the TTL check |
| 5881, 5883 | follows the neighbor between single-hop and multihop | makes differ on which is which |
| 5882 §4.1 | never holds BGP back while BFD is down | a firewall that drops BFD would cost the session |
| 5882 §4.2 | ends a session only with `bfd = true`, and not for a neighbor's Down in its first second | an earlier outage must not end a new session |
| 7854 §5, 6396 §4.3.4 | encodes routes again, and dumps no arrival times | it stores neither |
| 7854 §4.4 | gives `Kestrel` and its identifier as sysDescr and sysName | there is no MIB |
