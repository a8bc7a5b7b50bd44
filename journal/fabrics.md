# Fabrics, siblings, collectors and feeds

**The problem.** A model carried 15 public BIRD and FRR configurations over. Three needed a neighbor of any AS, two needed one AS at several sites, and one needed mutual transit.

## A neighbor of any AS

The file's span has our own AS numbers, 0 and AS_TRANS cut out when it is read. So an OPEN can never turn an eBGP neighbor into an iBGP one, which would have given it our trust in tags and preferences.
Whatever used the configured AS now takes it from the OPEN. Rules that depend on it, such as the baseline's test of the first AS, are bound when the session starts.

Copying the learned AS into the neighbor's settings would have needed fewer edits, but a reload compares those with the file, and would have reset the session each time.
A route server lets the clients of one AS name each other as next hops. A client that may claim any AS could thereby claim any address, so such clients share none.

## One AS at several sites

`allowas-in` would break promise 1, so the sender does the work. Both keys turn off the test that keeps a path from the ASes in it, which had also kept a route from returning to its sender over a second link.
The AS and the BGP identifier now do that. No router can know a site's other routers without a community such as Site of Origin, which is left to the operator's rules.

## The three relationships

- A **sibling** is a customer without a role, and without only-to-customer on what we send it. The attribute that RFC 9234 §5 adds when a provider's or a peer's route *arrives* stays. Without it two siblings would carry traffic between their providers.
- A **collector** is added to a route's audience after all other rules, so it costs one test of a mask where there is none. As a customer, it would have missed NO_EXPORT routes and all of a route server's.
- A **feed's** routes are stored as a route server's clients' are, which already rank last and stay out of the kernel. One more bit ranks them below those too, so that no preference lets a feed hide a client's route from a collector.
  Rejecting them was simpler, but `show routes`, MRT dumps and the history would then have been empty.

Feeds and collectors use no catalogs, whose rules of disclosure are built on the business rules.
