# Questions about paths, and not about catalogs

Version 2 of catalogs asks about a set of one catalog's entries. Each question and answer therefore needs sets of its own, which
must follow every split of the table. Yet what dies in a cut is a path, and all that use it share the answer.

Version 3 gives each path a number that lasts for the session. ASK and ANSWER carry only that. The state is one record for each path
that anybody waits for (`output/questions.hpp`), and a row keeps only the offer that it awaits.

- **Questions cannot go round in a circle.** Our number leads to the offer that the path was made from, and that one is shorter.
- **Answers can still wait for each other**, because an answer must not pass news that a hold keeps back. That wait ends after 250 ms
  at rest and after 1.9 s in a repair. It is a timer where an invariant would be better.
- **WAIT is gone.** A mute source costs 1.9 s for each backup that is tried. On crowded cores that is too short, as one-kind-of-row.md records: a slow
  source is taken for a mute one, and dead backups go out. An acknowledgement that earns a longer wait has not been tried.
- **The pacer, the storm detector and the list of late routes are gone.** With 400 daemons a partition was clean in 3.1 s
  against 10.0 s, and the lab's figure for harm fell from 28 to 5.8. The table changed in the same step, so the credit cannot be divided.
