# Leads

Models that tested the daemon or read a fix left these. None has been reproduced, unless it says so.

## Sessions and links

- On a kernel as old as 6.1, a carrier that bounces while its first report is being read may be missed. Later ones report a pending change when the driver is asked.
- Beside two busy programs a core, a nearly idle daemon waits for a processor 85 to 95% of the time after [its yields](fewer-turns.md), so [its BFD rests](bugs/new-rest-passes-for-an-operators-times.md) (seen).
- On Linux 6.1, [only some system tests have run](linux-6.1.md), and none with a full table.
- VRFs, bonds, VLANs, GRE and WireGuard are untested, and so is `skip_notify_on_dev_down`.
- The models that tried to break the fixes did not try IPv6 on a link without it, the pooled next hops of a range, the listeners of neighbors at one address, or route-server clients that are Kestrels with BFD.
- A customer that tags both links with GRACEFUL_SHUTDOWN at two providers that peer was withdrawn from others for 0.1 to 0.2 s, in 9 of 14 meshes (seen once, before the fix of [246](bugs/246-two-backups-never-settle.md)).
- A random run with RPKI, route servers and 0.3.0 had gaps of 3.4 s after a one-way cut of 2.1 s (seen once, and not examined).
- The history check with 200 routers, 900,000 prefixes and `--seed 44123 --hold 9 --drop-packets --plain 10`, on 6 cores at a load of 90 to 130, broke promise 2 in the cold start of both runs (20.8 and 25.7 s) and promise 3 in one (69 s),
  and reset 2 and 8 healthy sessions (seen). Without `--plain` all held. It may be [the known starvation](bugs/001-deadlines-of-starved-hubs.md), but one router's hold timer expired 2.5 s after the relay had taken a message for it.
- During the 20 s stall of [324](bugs/324-takeover-stalls-a-reload.md), the daemon ended healthy sessions with 4/0 in 2 of 4 runs, perhaps with their keepalives unread (seen). A reading of `has_hold_time_expired` showed no fault.
- In another campaign at that load, a route server did not suspect a link in 8.6 s of a cut, 10 s after a handshake that was itself cut (seen once; `--seed 5051`). It may have been [313](bugs/313-cut-after-a-slow-handshake.md).
- FRR with `extended-optional-parameters` refuses our OPEN with 2/0 (seen, and not traced).
- After a crash and a quick restart, FRR ended the new session when its old BFD session timed out, also without graceful restart. BIRD did so with BFD times of 2 s and a multiplier of 20 (seen at 350067ea; see [867](bugs/867-quick-restart-beside-bfd.md)).

## Repair

- Of two ADD-PATH routes from one neighbor with one next hop, the best differed from a cold start's in two random rounds. They seem to tie on every step, so their order of arrival may decide (seen, and not traced).
- In a graceful restart's deferral, losing a neighbor left holes of about 0.15 s in the kernel (seen once).
- After `drain --keep`, iBGP neighbors had gaps of up to 1.1 s, and a `send_backup` neighbor gaps of 20 ms and once 0.7 s (seen, and not traced).
- `colleagues_exit` reads only the head of a path in a catalog with tails, so such a colleague's route is probably not hurried after a cut.
- In a detour, the withdrawal for an export filter that refuses the new route also waits, so new routes may overtake it as in [217](bugs/217-detours-trip-a-limit.md).
- A random mesh showed brief gaps and dead routes after a kill and after a neighbor's removal (seen once, and not traced).
- Not tried: silences a moment apart at two providers of two routers each; a second withdrawal, or four providers in step, with full tables; a swamped router with filters at full size.
- A stop or a drain on a crowded host may pause its own GRACEFUL_SHUTDOWN tags, by [giving way](giving-way.md).
- After six health checks that read our OPEN, a restarting neighbor's first call gets a Cease. Whether other makes keep our stale routes then was not tried.
- Two reflectors that lower each other's spares ([810](bugs/810-reflectors-count-down.md)) sent 2.5 million UPDATEs for 5,000 prefixes at preference 1,000, and rested within 10 s (seen). A full table would probably break promise 3.
- Behind another make's ADD-PATH reflector that raises a customer's route from 300 to 500, a spare border that gives its own 400 may make a loop (by reading).
- In a customer's drain with two tiers of ADD-PATH reflectors, a provider got a withdrawal, the route again, and another withdrawal (seen).
- An upgrade's state can be many times the resident memory, so a control group may kill the daemon.

## Catalogs

These were seen on a busy machine, with 40 providers, one hub and 900,000 prefixes.

- If each provider rejects another 2%, a hub of 0.3.0 takes 12 to 14 processor seconds to start, about 300 MB, and 7 to 15 s to pass on the origin's loss. With 0.3.0 all round it is 0.2 s, 17 MB and 0.3 s.
- If each rejects 23 to 24.5%, a current hub takes 400 to 440 MB, against 207 before editions. From the origin's death to the last withdrawal is 14 to 19 s, against 16 to 23.
  The providers' withdrawals took 10 s to leave, so it is no clear break of promise 2.
- What an edition's body reveals has not been checked on the wire.

## The kernel's table

- On Linux 6.1, `source` may lapse on IPv6 routes once the route that made a nexthop object's cached entry is withdrawn.
- Losing 40,000 IPv6 routes without a backup rewrote the other 200,000, for 1.5 s of processor time where it had been 0.3 (seen once).
- Each change of a host route costs the routing thread about 10 ms with 40,000 host routes, or 22 ms with 500,000 own prefixes (seen).

## Policy and reloads

- A ninth overlapping change of export policy still sends the whole table again.
- `ecmp_set_of` and `precedence_of` are quadratic in the offers.
- A stop joins the thread that builds the RPKI table, so a long build may take it past 10 s.
- Each export revision that waits keeps two RPKI tables alive, and `show advertised` waits for as long as that neighbor's revision is queued.
- A router of 0.3.0 does not know `OUR_ASN:1:4294967295`, so it would pass that to other networks during a drain.
- A swap by RPKI records at a route server with 600 clients tripped no limit, but took 145 s (seen, on a busy machine and before the fix of [292](bugs/292-many-records-hold-up-import.md)).

## Tools and connectors

These leads were followed up.

| lead | outcome |
| --- | --- |
| Routinator's JSON never expires, and rpki-client's `provider_authorizations` are ignored | Both were real, and [467](bugs/467-expired-rpki-file-raises-no-alert.md) fixed them |
| A stalled RPKI file hangs reloads and a stop | Real: [406](bugs/406-stalled-file-freezes-routing.md) |
| A reload succeeds although its RPKI file does not fit | It no longer shows, with 500,000 records and 20 to 200 MiB of room (`test_a_reload_succeeds_only_with_its_rpki_file`). `plan` did pass such a file: [547](bugs/547-plan-passes-an-rpki-file-that-does-not-fit.md) |
| `announce --file --lease 1` succeeds when all has expired | Real: [433](bugs/433-large-file-costs-other-announcements.md) |
| `plan` ignores the quarantine and a drain's first steps | Real: [540](bugs/540-plan-overlooks-a-state.md) |
| `drain` overlooks siblings | Real: [541](bugs/541-drain-overlooks-siblings.md) |
| `show unexported` leaves out a prefix whose best route is the neighbor's | Real: [542](bugs/542-unexported-omits-a-prefix.md) |
| `changed` misses a new `reason_code` | Real: [543](bugs/543-changed-misses-a-reason-code.md) |
| `changed` misses new records in the RPKI file | No fault. The daemon follows that file without a reload, and the manual says that records do not count |

`wait established` passed in one of three tries after a reload that both reset a session and lowered its limit (seen, and not traced).

These come from reading, and were not run.

- No alert fires for an RTR cache that answers with no records, or for a BMP collector that connects and never reads.
- `list_everything()` and `list_links()` repeat an interrupted listing without end.
- `plan` omits "Not known" when only `install` rules test a new RPKI cache.
- If two transfers in RTR version 2 break off, and one in version 1 works between them, the cache stays at version 1 until it reconnects. Its ASPAs are dropped meanwhile. That is how a cache of another draft looks too.
- `disable` changes nothing while the file has `enabled = false`. So a rollback of that key enables the neighbor, as a reload does.

## Memory

- Worklists' scratch space does not count spare heap, so it may stay small after a neighbor was closed for memory.
- Sixteen stalled scrapes each keep a whole response, which is megabytes with thousands of neighbors.
- Reloads that ran out of memory over JSON lists of origins aborted over a wider range of free room than in 0.3.0, until [268](bugs/268-refused-list-of-origins-aborts.md) was fixed. Why it was wider was not traced.
- The tests only imitate a control group's files. [One check by hand](installed-package.md) used a real one.

## Looked into

- pmacct 1.7.7 misreads our BMP if a neighbor offers to send with ADD-PATH and we do not receive it (reproduced: it kept two prefixes of four). The same stream decodes correctly without path identifiers, as the two OPENs require.
  pmacct goes by the neighbor's OPEN alone, as [its maintainer says](https://github.com/pmacct/pmacct/pull/491). Later source compares both, but by reading still errs if we only send.
  Hiding the capability would falsify the OPEN that BMP reports, so Kestrel is unchanged. `add_path = "receive"` or `"both"` avoids it (tried), and the manual says so.
- In `kestrel-members`, a member that loses `as_macro` gets a list of only its own AS, and one that loses `max_prefix` gets no limit of its own, both without a warning (reproduced). Its session stays.
  The tool takes both fields as optional, and cannot tell a fault from a deliberate removal. The manual's "loses a field" seemed to cover them, and now says what happens. The tool is unchanged.
- A backup that is announced late after a pause of 2.3 s ([259](bugs/259-backup-waits-after-a-pause.md)) did not show on real daemons. With and without catalogs, and with the pause 0 to 20 ms after the loss, it left within 0.15 s of waking.
- When a border stops and its customer's second link is behind a reflector, the provider sees GRACEFUL_SHUTDOWN for about 0.1 s (6 of 6 runs). That breaks nothing in the manual: a stop tags its routes, and the reflector has no other until the second border has heard the tag.
  The provider keeps the route (`test_stop_beside_a_second_link.py`), and the manual now says who sees the tag. If the reflector also has a peer's route, the provider got a withdrawal for up to 10 ms in 4 of 6 runs, which is [158 at a stop](bugs/158-drain-of-a-customer.md). With `send_backup` it saw neither, in 12 runs.

## Leads in the core that were followed up

| lead | outcome |
| --- | --- |
| After a concession we may send extended messages that we did not offer. | This was real, and is [mended](bugs/581-extended-messages-not-offered.md). |
| `may_see_entries` counts a feed's offer as wanted. | This was real, and is [mended](bugs/582-feed-reveals-a-rejected-entry.md). |
| Under the baseline, a range's peers of one AS cannot name each other as next hops. | This was reproduced, and left. The manual asks for `next_hops` there, and accepting the whole range would let a peer name any host in it. |
| End-of-RIB may overtake routes that a reload holds back. | This was not reproduced. In 18 runs with 100,000 routes, a session opened from 20 ms before to 150 ms after an edit of import or export rules, and got its routes first. |
| The quarantine may end while catalogs are still being fetched. | By the code it cannot, since a Kestrel's End-of-RIB waits for every route that the neighbor lacks. It was not run. |
| A Kestrel without catalogs gets the 0.9 s rule. | By the code it does, since only that capability tells every neighbor what it is. The manual now says so, and the code is unchanged. |

## The checks

- The simulator's own link always skips dead routes, which is not Linux's default.
- The lab once blamed a session between two BIRDs for a reset, as it came back on a crowded host. Both last logged a collision, and the logs are lost. The lab excuses only a collision that ends within 2 s,
  and BIRD has been seen to take 1.3 s, so the verdict may be false. Ten resets of a member among 40 BIRDs did not show it again.
- [Two seeds](simulator-seeds.md#the-failures) still fail, and the cause behind [another](reading-the-checks.md#seeds-that-failed) is not mended.
- The last tests of the operator's tools left out packets during a drain, ranges and suspect links under `plan`, the expiry of RPKI records, and full tables.
- The random meshes did not try FRR, `[fib]`, 900,000 prefixes, a slow reader's third lap while catalogs are dropped, or the watch for oscillations under ordinary flapping.
- Simulator seed `--meds` 7717002510 once left a stuck reader with a lost route. It passes at 0b9a948f, and the commit at which it failed is no longer in the repository, so it could not be traced.
- `DISABLED_LongRepairs` passes, but only because mute sources are now allowed 5 s. It no longer shows that their waits add up to more than 1.5 s.
