# After a reload turned RPKI on, a refresh withdrew the working table

**Found by.** A model testing a4b56e8, which brought it in.

**How it showed.** A reload named a cache that was not answering yet. After `kestrelctl refresh`, or a repeated or changed UPDATE, all 1,000 routes were withdrawn from a customer.

**Cause.** The reload began the wait for the first records. `Assessor::begin` exempts only an offer that is judged again in place. An arriving route is judged without regard to the offer that it
replaces, so it waited, for up to 30 s, and the old one was gone.

**Fix.** The wait after a reload was first undone. It is back, and exempts routes by prefix and origin: see [20](020-rpki-fails-open.md).
The same happened within the wait after a start, if a reload gave a neighbor its first `rpki` test. That neighbor now gets such an exemption of its own.

**Test.** `tests/system/test_refresh_while_rpki_is_awaited.py`.

**The rest.** If a neighbor already had an `rpki` test, and a reload during the wait made more of its routes reach it, those were withdrawn: on export at once, and on import when
they were next sent. Each reload during the wait now lists the routes in use anew, which costs one pass over the table. Only neighbors whose rules have changed get the new list.
Giving it to all would have been simpler, but then any reload would let out the unvalidated routes that an unchanged export rule was holding back. An edit to that neighbor's own export rules still does.
