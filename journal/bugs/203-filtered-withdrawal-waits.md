# A route that the export filter came to forbid was withdrawn only after all other replacements

**Found by.** A model testing catalogs.

**How it showed.** A source tagged 50 routes with a community that a slow reader's export rule rejects. The reader kept them for 87 s.

**Cause.** That of [201](201-swap-by-community.md): the refusal was found when the lane of replacements came to the row.

**Fix.** Once a neighbor with a filter and a backlog has been found with a full socket, the search of 201 goes before each of its rounds.

**Test.** `test_withdrawal_of_what_the_filter_now_forbids` in `tests/system/catalogs/test_slow_reader_after_reload.py`.

**Cost.** The filter runs twice on each of that neighbor's replacements.
