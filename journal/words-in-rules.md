# Next hops, all communities, MED sums and PEER

Five of 15 public BIRD and FRR configurations used one of these. One had to write a rule for `OUR:600:peer-AS` once for each neighbor.

## When PEER and "neighbor" get their values

| option | verdict |
| --- | --- |
| when the file is read | a range's callers have no address yet, and a neighbor's AS may be learned only from its OPEN |
| as arguments, for each route | neighbors share encodings and classes by the filter's fingerprint, so two of them would get each other's communities |
| **when the session's profile is made** | the bound filter is an ordinary one with its own fingerprint. Filters without these words are not copied |

An AS that is too wide for its field matches nothing. In `add_communities` it is an error, since a missing community can be a leak. So is one that would
make a well-known community or one of Kestrel's tags: with `OUR:1:PEER`, AS 1's routes would pass for a customer's. Where the file does not give the AS, the community is left out.

## What `if.next_hop` sees on export

Export has already put our own address there when the rules run, and an encoding is shared by neighbors to whom we have different addresses. A test of that would be useless and wrong,
so it sees the next hop in the table. Swapping the two around the filter was the other way, but `set_next_hop` goes by the family of the outgoing one.

An IPv6 route on an IPv4 session never has the session's address as its next hop. So `next_hops`, which only route-server clients had, is now a key of any neighbor.

## Speed

900,000 prefixes on 150,000 paths, through three rules that use all four words, took 172 to 182 ms of the main thread in UPDATEs and 53 to 74 by catalog.
One `if.path_contains` took 161 to 180, and 53 to 85. A label's class records which items of `all_communities` it supplies, so catalogs keep their classes.

## MEDs, givers and extended communities

| word | choice | reason |
| --- | --- | --- |
| `if.from` on import | settled when the file is read, to always or never | every route of a session has one giver, so reloads and catalogs need to know nothing of it |
| `if.from` on export | passed beside the attributes | as a field of them, it would make two equal routes differ, and be sent again |
| `if.med` on export | the table's MED, until a rule changes it | export to another AS removes a learned MED first. A test of that would always see 0, and shared rules could not tell their result from the table |
| a non-transitive community that an export rule adds | still stays in the AS | one policy can then serve iBGP and eBGP |
| `bandwidth:` | replaces any other, of either form | with two, receivers differ in which they take |
| listings | keep showing a bandwidth in hexadecimal | a name would lose its AS and its form, and programs read the field |

900,000 prefixes on 150,000 paths went through one rule on import and on export, five alternating times on a busy machine. With all the new words, the main thread took 184 to 288 ms.
A rule that tests the path and adds a standard community took 199 to 243, and 186 to 250 before this change. No rule took 139 to 220, and 139 to 217 before.
