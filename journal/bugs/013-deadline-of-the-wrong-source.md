# A route server counted a client's deadline from the wrong source

**Found by** a model reading the code of deadlines. No seed had shown it.

**How it showed.** A reload lets a client have a better route, and its socket is full. Then the member whose route it still holds is
lost. The server took the client to hold the better route, so it got no deadline, and a server that lacked processor time left the dead
route with it.

**Cause.** Nothing recorded which route a client held. That was worked out from the ranking and the rules as they are now, which is
wrong after a reload, where MEDs reorder the ranking, and while a sweep is under way.

**Fix.** The writer records whose route each client was sent (`holdings.hpp`), and a deadline is that source's. See [152](152-route-server-freezes.md).

**Test.** `SmallServer.CountsADeadlineFromTheRouteThatAClientHeldUnderItsOldRules`.

**Cost.** See 152.

**What remains.** A row that moves to another page loses its record. That takes a catalog left over from before the router became a
server. Its holders are then found by the rules, and those with a client's route are sent it again.
