# Reading the checks that the shared writer changed

A model that did not write [the change](one-output-path.md) read each edit to an existing test. None is looser.

- **`test_one_export_edit_takes_minutes[own_bytes]`** lost its known-bug mark and kept both limits of 60 s, so it is stricter. With one test on each core, as in CI, eight whole runs took 30 to 35 s. With two on each core, eight took 59 to 68 s and passed too. CI does not run it under sanitizers.
- **`OwnRules`** adds route-server clients, six seeds, an upgrade's digests and a check that routes were sent at all. Its earlier cases are unchanged.
- **`KeepOneRecordForAllWhoStallInALargeChange`** is new. It asks the budget whether it refused anything, and then checks each member's table.

Random rules also ran through two real route servers, from before and after the change, with up to 135 scripted clients and one BIRD.
The clients' tables were the same but for the order of large communities, which has no meaning (RFC 8092): a client's own tag is now written in another's place, so the list is not always sorted.
Comparing the most that each client held found [bug 1230](bugs/1230-lone-route-passes-a-clients-withdrawals.md).
