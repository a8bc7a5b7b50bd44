# Where the manual promised less, or disagreed with itself

A model read the manual of e131e18 against the project's brief. It found 14 places that promised less (W), and 18 contradictions (D).
A model then checked each against the text, the code and the bugs' files at 62c2f29. No fault was run again for this.

*Kept* means that the stronger promise now holds. *Impossible* means that no daemon could keep it. *Chosen* means that one could, at a cost that was refused. *Open* is a bug.

| id | subject | how it stands | where |
| --- | --- | --- | --- |
| W1 | "withdrawn or replaced", for one hop | **Kept.** In BGP a replacement withdraws the route before it. The brief's deadline is for neighbors, and promise 3 bounds the mesh. For "seconds" across a mesh, see W10 | [promise 2](../docs/promises.md#2-lost-routes-go-in-time) |
| W2 | the deadline stands still in a pause, and for a slow reader | **Impossible.** A paused router sends nothing, and TCP takes no more than is read | [promises](../docs/promises.md) |
| W3 | promise 2 under load | **Open** | [1](bugs/001-deadlines-of-starved-hubs.md) |
| W4 | cold starts of over 60 s | **Open** | [11](bugs/011-slow-start-in-standard-bgp.md), [45](bugs/045-filters-undo-catalogs.md), [150](bugs/150-many-origins.md) |
| W5 | a cut heals while one end is paused | **Kept**, but **impossible** while a backlog still arrives that looks like a live neighbor's table | [10](bugs/010-cut-heals-during-pause.md) |
| W6 | a paused router is absent; costs and MEDs that never settle | **Impossible** for a paused router, for costs under which the standard decision has no fixed point, and for the stale route of BIRD 2.0.12. **Kept** for MEDs between Kestrel reflectors | [promise 3](../docs/promises.md#3-convergence-within-60-seconds), [paths](../docs/paths.md#the-nearest-exit), [156](bugs/156-reflectors-never-settle.md) |
| W7 | only installed routes are advertised | **Impossible** later than the encoding, since bytes that are sent cannot be recalled. **Chosen:** the old route during a hold, within promise 2; a client's second choice; and the default that `default_route` asks for. A catalog with a rejected entry is no longer named, but its withdrawn entries are **open** | [promise 4](../docs/promises.md#4-honest-exports), [22](bugs/022-catalog-shows-rejected.md) |
| W8 | a customer's leak; other makes and 0.1.0 inside | **Impossible** from the session alone: a leak and a route of the customer's customer are the same message. An untagged internal route goes only to customers, so it does not leak here | [19](bugs/019-unlisted-customer-leaks.md), [the rules](../docs/configuration.md#the-business-rules) |
| W9 | kernel routes after a crash | **Kept** under the service, whatever the file then says. **Impossible** with no other program, since Linux keeps a dead process's routes | [promise 5](../docs/promises.md#5-nothing-from-before-a-crash), [153](bugs/153-crash-after-edit.md) |
| W10 | traffic stops "within seconds" | **Chosen:** an only route waits for the hold timer without BFD, behind a route server and on a flapping link, within promise 2. **Impossible:** the stale route after a heal, and a hold time of 9 s with a neighbor that refuses it (the log has the longer one). **Open:** 28 to 38 s among 10,000 daemons | [suspect links](suspect-links.md), [33](bugs/033-cut-link-stays-in-use.md), [35](bugs/035-stale-route-after-a-heal.md), [small machines](small-machines.md) |
| W11 | pacing | **Kept** by holds and coalescing, in place of a fixed interval. That a provider's table is not listed is **chosen**. Wear and filters are **open** | [the hold](../docs/output.md#the-hold-on-loss), [45](bugs/045-filters-undo-catalogs.md) |
| W12 | healthy sessions fall | **Kept** on a flooded tunnel that we dial, and for quiet sessions on old kernels. **Impossible** on a path that delivers nothing for a hold time, and while a starved thread holds the socket's lock | [28](bugs/028-resets-under-overload.md), [30](bugs/030-short-cuts-on-old-kernels.md), [31](bugs/031-collapsed-path.md) |
| W13 | one neighbor delays others; a stuck one keeps dead routes | **Kept** for a slow reader. The 0.1 s for crafted input is **chosen**, with one routing thread. Nothing can be withdrawn from a neighbor that reads nothing, and the send hold time is **chosen** so that a slow one stays up | [limits](../docs/limits.md), [59](bugs/059-one-catalog-message-stalls.md), [standards](../docs/standards.md#sessions) |
| W14 | a removed own prefix; a busy kernel | The first is **open**, and the second **impossible** | [9](bugs/009-removed-own-prefix.md), [38](bugs/038-busy-kernel-delays-backups.md) |
| D1 | who broke promise 2 | The README says that the dense mesh and two chains did, with catalogs. The known misses must name chains too | [README](../README.md#figures), [known misses](../README.md#known-issues) |
| D2 | "hundreds" or 100 daemons a core | The known misses' 100 is the figure to give | [README](../README.md#whom-it-suits) |
| D3 | reloads end no session | Stopping BFD no longer does. The promise now names the settings that do. The reset for a first route-server client is **open**. Changing `send_hold_time` or `ttl_security` on a live session was not tried | [promises](../docs/promises.md#healthy-sessions-stay-up), [42](bugs/042-other-resets.md) |
| D4 | short cuts | The cut of 2 s is fixed. The promise now names BFD at either end, since a neighbor's own close cannot be prevented | [promises](../docs/promises.md#healthy-sessions-stay-up), [29](bugs/029-cut-closed-window-and-pause.md) |
| D5 | a pause makes no link suspect | Both were true. The page now tells a pause from starving inside a socket call | [links](../docs/links.md#when-a-link-is-suspect), [32](bugs/032-healthy-links-suspect.md) |
| D6 | a dead member leaves within a second | That is true of its neighbors, and the page now says so | [links](../docs/links.md#a-prefix-with-no-backup) |
| D7 | causes of a last resort | A name is now waited for 20 to 30 s. That can still outlast a deadline, as a slow reader can, so both are causes | [output](../docs/output.md#the-deadline), [23](bugs/023-unanswered-name.md) |
| D8 | when the deadline starts | The promise counts from the cut. The daemon cannot see that moment, and counts from when it last heard the source, which is no later but for W5 | [output](../docs/output.md#the-deadline) |
| D9 | the made-up default | Promise 4 now names it | [promise 4](../docs/promises.md#4-honest-exports) |
| D10 | no route outlives its session | No offer does. The page now names the kernel's copy | [standards](../docs/standards.md#absent) |
| D11 | who removes a crashed daemon's routes | Promise 5 now names both the service and the next start | [promise 5](../docs/promises.md#5-nothing-from-before-a-crash) |
| D12 | how long a stop drains | Up to 3 s of sending, and 2 s of waiting. Both pages agree with `departure.cpp` | [operations](../docs/operations.md#stopping), [171](bugs/171-stop-outlasts-ten-seconds.md) |
| D13 | the lab's exit status | The man page was short of two cases, and has them now | [man page](../packaging/man/kestrel-lab.1.md) |
| D14 | the default of `max_prefixes` | It is 16,000,000, as both pages now say | [configuration](../docs/configuration.md#neighbors) |
| D15 | upgrading from 0.1.0 | 0.2.0's "any order" holds only for an upgrade to 0.2.0. For a later version, 0.3.0's table rules | [changelog](../CHANGELOG.md#030) |
| D16 | one member's trouble; Python | The page now says which trouble stops the update, and installs Python | [member list](../docs/member-list.md#when-something-fails) |
| D17 | hidden paths at a route server | No prefix is hidden, but a forbidden route's MED can reorder the others. One page now says both | [route server](../docs/route-server.md#what-a-client-gets) |
| D18 | the mesh does not explore | It does where a withdrawal is slower than the hold, and the page now says so | [the core's README](../src/core/README.md#what-holds-by-construction) |
