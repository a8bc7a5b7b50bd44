# Short turns while a provider's table is lost

**Problem.** A loss was swept in turns of 256,000 rows, so an unrelated withdrawal waited for 143 to 282 ms ([bug 1018](bugs/1018-a-lost-table-delays-a-withdrawal.md)).
Output also made passes over all rows that counted no effort, once for each bank: when holds ended, when a socket filled, when the host became crowded, and for a new recipient.
And the border's failover had gone from 0.49 s to 0.91.

## What changed

1. **Everything counts its effort, and those passes go in slices.** Three of them became one review. A row that splits meanwhile is marked by the split, so the review needs only a cursor.
2. **A loss is swept in slices, but sent in strides.** Small worklists would cut routes into more UPDATEs. So between the slices only lone changes leave, until 4 million steps have been done.
3. **A full socket no longer makes a slow reader at once.** The border's profile showed why its failover had slowed. A quick customer's socket fills now and then. Each time, all rows were reviewed, and that customer left the shared worklist for an order of its own.
   It now takes 0.2 s of blocking in all, unless no other reader is ready.

| single runs on an overloaded machine | before | after |
| --- | --- | --- |
| the slowest unrelated withdrawal, ms | 143 to 269 | 18 to 25 |
| the same beside 20 stalled customers | 205 to 282 | 38 to 69 |
| 99th percentile with 500 filters and a fifth of the table, ms | 1,850; 250 with shared encodings alone | 53 |
| the same with 800 filters and the full table | not run | 410 |
| `kestrel-bench border`, failover, s (four runs each, in turn) | 0.77 to 1.02 | 0.59 to 0.92 |
| the same later, under more load (two runs each) | 1.19, 1.28 | 0.78, 0.80 |

## Wrong guesses

- With slices alone, the unrelated withdrawal still took 32 to 80 ms, and the sweep 0.5 s in place of 0.2. The housekeeper now had a turn after each slice, and merged rows in the middle of the loss. It now waits for the stride's end.
- Short slices starved a router that gets one turn a second, as `LongJob.ALateRouterWithdrawsAWholeLossWithinFiveSeconds` showed. One whose turns are 50 ms apart now does the whole stride at once.
- Counting refusals showed that a round with two lanes could take 1.07 million steps. A lane's share went from 400,000 steps to 300,000, and a turn now ends with the round that is nearest to its share, and not with the first past it.

## What stands in the way

The targets are 20 ms and 0.4 s, and both are missed. Making a worklist is one unsliced sort, which is the likely cause of the longer wait beside customers. Cutting worklists short would cost UPDATEs, and was not tried.
The failover's profile is cache misses, spread over the sweep (0.2 s), the end of the holds (0.1 s) and sending. Each of these visits every row, in three different orders.
