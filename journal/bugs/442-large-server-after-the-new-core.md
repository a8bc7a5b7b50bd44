# A large route server or collector missed its deadlines (442, 443, 444 and the rest of 152)

**Found by.** A model running 6396996 as an exchange's operator would.

**Cause and fix.** The old core encoded a table for each late caller, kept a list of lost routes for each bank, and read all feeds in each turn. [The new core](../sharing-work-among-clients.md) does none of that.

The finder's own generator was run again on 6ccd5251, once for each row. The daemon had two cores of a loaded virtual machine, where the finder gave it four. Every table that was checked was right, and no session was reset.

| bug | case | how it showed | at 6ccd5251 |
| --- | --- | --- | --- |
| 442 | 1,000 members call over 60 s | the last UPDATE left 123 s after the last call | within a second of it |
| 152 | the three largest of 2,000 members drop, with a hold time of 9 s | 8.4 s, 66 million withdrawals in spite of a backup, and a keepalive 4.7 s late | 1.8 s, none, and 0.6 s |
| 443 | a lone change while 100 full feeds arrive | up to 51 s | up to 0.19 s. Losing ten of the feeds takes 2.4 s |
| 444 | a stop with 1,000 members | only the first clients got GRACEFUL_SHUTDOWN | none gets it, and the stop takes 3.1 s |

[Bug 444](444-large-server-drains-no-client.md) has since been fixed.

**Tests.** `LargeServer.SendsLoneChangesToEveryBankInEachTurnOfALoad` and `BusyServer.TellsEveryClientOfAStop`. The full sizes are in [the exchange benchmark](../large-exchange-figures.md).
