# One encoding for customers with rules of their own

**Problem.** Recipients shared an encoding only if their rules were identical. With four full tables and 500 customers that each reject one AS, a load took 56 to 78 s, a provider's failure 47 s, and a reload of the rules 136 s.
That broke promise 2 ([bug 1016](bugs/1016-own-rules-keep-dead-routes.md)). Without rules the same load took 14 to 20 s. The profile was policy and encoding for each recipient, and in a failure 35% for looking up refusals.

## The design

The route server already had *screens*: tests that a route must pass for a rule to apply. Two filters treat a route alike if it passes the same ones. We use them for ordinary recipients, with four additions.

1. **An index of the tests.** A route's ASes, communities and prefixes are looked up among those that any rule of the bank names. Only the tests found are run, and those without such a key.
2. **Recipients are divided, and prefixes are not.** A screen counts as passed if any prefix of the parcel may pass it. The recipient's own policy then tells the prefixes apart.
3. **A rule that surely rejects runs no policy.** Otherwise allow-lists, which most routes fail for most customers, would take a run for each.
4. **Tags are overwritten, and not inserted.** Rules that differ only in the values of added communities count as one. The first member's policy makes the message, and each member's values go over its copy, like its next hop.

| option | why not |
| --- | --- |
| Index only the ASes of paths, as a first trial did | It gave 20 s and 8 s, but nothing for prefixes, communities, tags or reloads. |
| Divide the prefixes by the screens that each passes | Not built. One customer's prefix list would cut every other customer's UPDATEs apart. |
| Encode without tags, and insert each recipient's | Not built. Lengths change, so each copy needs its own check of the message limit, and may have to be split or refused. Overwriting keeps the size, so the limit is checked once. |
| Keep refusals by prefix, as a mask of recipients | Not built. It takes 7 MB for a bank with one filter, where today's record takes 112 KB. |

A route that has a recipient's tag already would get it twice, so those recipients leave the lot. A large community may leave out of numerical order, which has no meaning (RFC 8092).

Random rules are tested against a router with that customer alone. None gave a wrong route, but seed 237 repeated ten unchanged routes in a reload.
Large communities are kept sorted, and the comparison went by their places in the first member's list. That member's tag changed from 7:7:4 to 7:7:1, and so passed the route's own 7:7:2. The route then looked changed for a customer whose tag stayed 7:7:5.
A first attempt to compare sets had not helped, which hid the cause. Each member's own values are now put in before the sets are compared.

A reload now compares lots, and not recipients: those in one lot under both the old and the new rules are compared once, and not at all if the route passes the same screens in both.

## What each change gained

The router had two cores of a virtual AMD EPYC whose other cores were overloaded, so expect 30% of noise. Cells are single runs, in seconds. The commands are `python3 -m large FOLDER transit --clients 500 --steps drop export`, with `--share 0.2` unless the row says otherwise.
A step's routes were checked at eight receivers.

| rules | load | failure | reload |
| --- | --- | --- | --- |
| none, at e0211dd8 and now | 2.4, 2.5 | 0.8, 1.0 | |
| one AS each, at e0211dd8 | 13.6 | 9.0 | 9.8 |
| with lots, and refusers by page | 3.5 | 1.4 | 1.1 |
| and refused prefixes by page, and [short turns](short-turns-in-a-loss.md) | 3.2 | 1.3 | 1.0 |
| prefixes and own next hops, before and after | 15.5, 3.5 | 10.7, 1.9 | 18.4, 1.6 |
| one community and own next hops | 10.6, 2.5 | 7.9, 1.7 | 16.3, 2.3 |
| tags, in IPv6 | 14.5, 3.4 | 3.8, 1.3 | 79, 2.8 |
| the full table and one AS each | 14.3 | 6.0 | 4.5 |
| the same with 800 customers | 22.4 | 10.8 | |
| the full table and tags | 14.4 | 4.9 | |

Lots and the refusers by page were not measured apart.

A first summary of refusals listed only the recipients for each page. Looking up their refusals was then still 11% of a failure, since most pages have one. Adding the page's refused prefixes removed that from the profile.

Letting any recipient join a transfer is one line. With 1,000 reflector clients that call over 30 s, the last route leaves 0.3 s after the last call, in place of 28 s. The peak is 202 MiB in place of 710.

## On quiet cores

Commit 3c5d456b ran in turn with e0211dd8, with 8 cores for the router and 500 filters. Cells are seconds / peak MiB / the 99th percentile of unrelated changes. The old commit's first run had a busy host, and its third was left out for lack of time.

| | load | drop | export |
| --- | --- | --- | --- |
| e0211dd8 | 68.5 / 182 / 0.077 | 39.9 / 207 / 8.25 | 107.8 / 197 / 0.028 |
| | 43.8 / 183 / 0.055 | 30.2 / 203 / 6.61 | 85.1 / 205 / 0.020 |
| 3c5d456b | 11.5 / 177 / 0.045 | 5.18 / 193 / 0.085 | 2.84 / 201 / 0.051 |
| | 9.37 / 180 / 0.042 | 3.80 / 196 / 0.047 | 2.57 / 206 / 0.061 |
| | 10.6 / 180 / 0.056 | 4.48 / 196 / 0.049 | 2.71 / 204 / 0.051 |
| target, s | 5 | 3 | 3 |

Only the reload meets its target, and unrelated changes wait twice as long during it.
The ordinary border did not clearly change: it loaded in 2.76, 2.68 and 3.00 s against 4.02, 2.71 and 3.36, and failed over in 0.58, 0.43 and 0.63 s against 1.08, 0.57 and 1.05. Nor did the route server, with 1.44, 0.96 and 1.01 s against 1.34, 0.94 and 1.16.

## Memory

Sharing first raised the peak of the small run with filters from 74 MiB to about 90. Each recipient kept an output buffer for a whole round of 60 KB.
With filters a recipient is in several open blocks of messages, so we expect that its round ends later and its buffer doubles more often. Freeing the buffers confirmed that they held the memory.

| buffers | peak with filters, MiB | without | CPU time of the load without filters, s |
| --- | --- | --- | --- |
| one for each recipient | 87 to 93 | 73 | 2.1 to 2.9 |
| freed after each write | 52 | 42 | 3.9 |
| the same, and allocated at full size | 51 | 42 | 4.2 |
| one bank's worth, lent to each bank in turn | 51 | 43 | 2.0 |

The last is in use. The times are single runs on a busy machine.
With the full table, the peaks of the load, the failure and the reload are now 179, 195 and 203 MiB. At e0211dd8 they are 184, 205 and 196, so the reload is still larger.

The index of rules copies prefix lists, which took up to 1.4 MiB in each bank, and twice that in a reload. Nothing counted it, so 256 customers with 1,000 prefixes each killed a daemon that had 3 MiB left.
The index now has a share of the scratch memory, and is made again when that share has changed fourfold. A list that does not fit is searched by itself, and a filter that does not fit shares an encoding only with identical ones.
Where memory is plentiful the index still costs it: those customers and 60,000 routes peak at 27 MiB, and at 40 in a reload.

## The limit

Rules now add little to the load without rules. Of that load, half is the kernel's TCP on the routing thread, and an eighth is copying for each recipient.
At full size it sends 12.9 GB, which takes one thread at least 4 s and eight threads 0.6 s. So the targets of 5 s for the load and 3 s for the failure need writer threads for all recipients.
The reload's profile is flat. It screens every row twice in each bank, and one index for all banks would spare most of that.

## What is not shared

- A route server's clients still get an encoding for each tag. Their forms are cached across banks and copied by other threads, so it would be a second splice in code that one output path is to replace.
- An upgrade's digests share the work of filters, but still run the policy for each tag.
- Recipients of catalogs still run their policies by kind, once for each class of a catalog.
