# After a reload turned RPKI on, a refresh withdrew the working table

**Found by.** A model testing a4b56e8, which brought it in.

**How it showed.** A reload named a cache that was not answering yet. After `kestrelctl refresh`, or a repeated or changed UPDATE, all 1,000 routes were withdrawn from a customer.

**Cause.** The reload began the wait for the first records. `Assessor::begin` exempts only an offer that is judged again in place. An arriving route is judged without regard to the offer that it
replaces, so it waited, for up to 30 s, and the old one was gone.

**Fix.** The wait after a reload is undone: `Router::set_roas` begins none once the router has had a route. That also covers a session that is reset meanwhile.

**Test.** `tests/system/test_refresh_while_rpki_is_awaited.py`.

**Cost.** That part of [bug 20](020-rpki-fails-open.md) is open again: invalid routes pass between such a reload and the first records.

**Not chosen.** Exempting each prefix that has an eligible offer from the same neighbor. Loose routes and catalogs would both need it, and a reset session would still wait.

**Still open.** By reading, the same can happen within the wait after a start, if a reload in those 30 s adds an `rpki` test to the rules of a neighbor whose routes are in use.
