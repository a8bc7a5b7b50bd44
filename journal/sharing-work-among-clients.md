# Sharing a route server's work among its clients

With 1,000 members, the new core's first route server took 40 s of its main thread to load, against 19 for 6396996. It ran each bank's rules
twice, once to mark and once to send. It also repeated routes, missed the deadline, and could leave a client a dead route for ever, since it asked
the *new* rules who held the *old* route.

## The design

- **Marking asks no rule.** `ClientSources` notes whose route each holder has, in four bytes for a row and bank. The two bits alone cannot give
  both a deadline and no repeats: only the rules could tell who holds a lost route, and they may take longer than the deadline. The note may be
  missing, as after an upgrade, at the price of a repeat. It names a source and not an offer, since offers are renamed and their ids reused.
- **Screens** let one client's rules run for all whose rules would do the same.
- **Forms** keep the encoded result for each offer, and **menus** each row's prefixes, ranking and steering in a few cache lines.
- **Riders.** A client that arrives during another's table goes along from that point.
- Threads copy each client's bytes from one round for the bank.

## Each step

`python3 -m exchange route-server`, with the neighbors on the server's four cores, on a machine whose load average was 80 to 360. These are seconds
of the main thread, from single runs, so only large differences mean anything. In the rows marked *, one member in 50 was checked.

| | load | 50 return | the 3 largest drop | calls over 12 s |
| --- | --- | --- | --- | --- |
| 6396996, twice | 19.2, 15.4 | 7.9, 8.6 | 1.9, 2.4 | |
| the new core at first | 40.1 | 16.5 | 3.1 | |
| sources, screens, forms and threads, not timed apart | 14.7 | 6.9 | 0.75 | |
| menus, which a bug mostly bypassed | 11.7 | 5.1 | 0.74 | |
| that mended * | 8.3 | 2.5 | 0.61 | |
| no offer read in a dump, and menus that outlast freed offers * | | | | 30.5 |
| riders, and menus for labelled rows * | 4.4 | 1.4 | 0.79 | 10.7 |
| the same, all checked, twice | 6.3, 6.7 | 1.5, 1.7 | 0.65, 0.91 | |

- With a rule for each member, testing paths was 19% of a load. One bit set of the ASes that rules name made that load as cheap as one without rules.
- Not parsing unchanged lists took a reload from 3.1 s to 0.3 s. With 40 changed lists it takes 0.7 s, led by the JSON lexer. Origin lists are still parsed each time.
- A collector took 19.4 CPU-seconds for 30 feeds. Loading a row's installed route ahead, with huge pages for large arrays, made that 15.7.
  At 100 feeds it is level with 6396996: 60 against 63, in 2,002 MiB against 1,819. The profile is flat, and nearly all waits for memory:
  finding prefixes 22%, rows 26%, decisions and output 19%. Halving it needs the table divided among threads, which was not tried.
- The slowest lone change among 100 feeds took 1.0 s against 57. A turn now reads about 1 MiB of tables; that was not timed apart.

## Wrong guesses, and designs that lost

- *A cache for each offer is enough.* Each row still cost a dozen dependent cache misses.
- *Steering can be cached for each bank, by a hash of the communities.* It was 8% of a load even so, and each arrival emptied it. A menu lists the ASes instead.
- *Cheap rows are enough for members that call in turn.* Once behind, the server visited 58 million rows, since no two arrivals shared a worklist. It took 28 s after the last call, and 4 s with riders.
- Not built: masks over all banks for each offer, which every arrival would outdate; and whole messages for each row, which would undo the packing of prefixes.

## A stop

Sending 8 GB again cannot fit in a stop's 3 s. So clients were at first drained only if they held at most ten million routes together. [Such a stop now takes longer](bugs/444-large-server-drains-no-client.md).

## Larger sizes

[Thousands of neighbors](many-neighbors.md) and [a hundred full feeds](many-feeds.md) have the later work and figures.
