# Defaults that leaked

## A customer sends the Internet's table

With only `relationship = "customer"`, 577,000 routes of a real table went on to our provider. Only-to-customer stops that
only if the customer's other provider sets it. The exchange's carriers send up to 900,000 prefixes with the same one word, so
the number of prefixes cannot tell a leak from a carrier. The number of origins can: the exchange has 600 members, and the Internet some 80,000.

| option | why not |
| --- | --- |
| a default `max_prefixes` | any value that stops a table stops the carriers too |
| requiring a list | every file with one word of policy would stop working |
| rejecting the routes beyond the limit, and keeping the session | which routes stay would depend on their order, and 4,000 origins would leak for good |
| counting only accepted routes | a reload or the first RPKI records could accept a whole table between two checks, and `plan` could not foresee it |
| remembering every origin ever seen | a session that lasts long enough would end without cause |
| **ending the session at 4,000 origins on offer** | what arrives before the limit is reached can leak until then |

Origins are counted as a distinct offer enters or leaves use, not for each prefix. The first version counted them all. A customer with
`max_prefixes` then paid for a count that nobody read, so counting now stops at 10,000. These are milliseconds of processor time to load 900,000 prefixes in
150,000 UPDATEs, as medians of 9 to 15 runs on a busy AMD EPYC, where single runs ranged from 84 to 196:

| origins | no count | counting all | no count, second series | counting to 10,000 |
| --- | --- | --- | --- | --- |
| 600 | 126 | 130 | 134 | 135 |
| 75,000 | 131 | 161, and 1.1 MB | 134 | 141 |

## Invalid routes after a restart

Until the first records came, every route was not-found, so invalid ones went out for 2 to 18 s.

| option | why not |
| --- | --- |
| opening no session until there are records | the way to the cache may be a learned route, and neighbors without RPKI rules would wait too |
| holding back all output | invalid routes would still be installed, and our own prefixes would wait for nothing |
| **refusing a route when it reaches an RPKI test** | each such route is judged twice, as it was before |

The wait lasts 30 s at most, half of promise 3, and only after a start. A reload that first turns RPKI on would otherwise withdraw a working table.
Redials that doubled from 1 s came at 15 s and 31 s, so a cache that started between those would have missed the wait. They now come each second until it ends.
