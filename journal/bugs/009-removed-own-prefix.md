# A removed own prefix stayed announced on a starved router

**Found by:** the history check.

**How it showed:** With 900,000 lines in `originate_file` and a hundredth of a core, a removed prefix was withdrawn after 21.6 to 28.5 s.

**Cause:** A file with an error must change nothing, so nothing is withdrawn before all of it has been read. That took about 0.2 s of processor time, where the
deadline allows this router 0.14.

**Fix:** A reload parses only what has changed. The file is cut into stretches of about 32 lines, which end where a line's own hash says, so an edit moves no
other boundary. The running configuration keeps each stretch's hash and prefixes. Only the prefixes of new and lost stretches are grouped again, with the lines that they still have
elsewhere, so a repeated prefix and a conflict are judged as before. The other groups share their prefixes with the running configuration. The prefix now goes after 4.5 s.

| a reload that removes one line of 900,000 | processor time, first and later | memory after eight |
| --- | --- | --- |
| before | 258 ms; 152 to 222 | 80 MiB |
| parsing only changed stretches | 117 ms; 66 to 95 | 96 MiB |
| and sharing stretches and groups, with a cheaper hash of prefixes | 29 ms; 31 to 37 | 53 MiB |

**Test:** `test_a_removed_own_prefix` in `tests/system/deadlines/test_removed_own_prefix.py`. The unit test `EditedList` compares such a reading with a fresh one, errors too, under random edits.

**Cost:** About 11 bytes for each own IPv4 prefix: that daemon starts with 43 MiB in place of 33.

**What remains:** Where new and lost stretches hold over an eighth of the prefixes, the file is parsed whole, as before: 31 s for the same router when the lines are reordered
(`test_a_removed_own_prefix_of_a_reordered_file` shows it, and is expected to fail; `test_a_reordered_file_is_read_in_time_on_a_quarter_of_a_core` bounds the work). A file whose every line is new has to be checked in full, so no method keeps a deadline at every share of a
processor. Prefix lists, also the one that `internet_baseline` makes of our own prefixes, are still built anew by each reload.

**Failed attempts:** A request stopped a long reading that was under way, and started it over, once. It took 23.5 s beside the unchanged daemon's 21.6: the starved
daemon takes the test's two signals for one, so a single reading was already too slow.

## A file in order lost its slack

`test_a_removed_own_prefix` failed a run of CI on 1700af03, with 14.5 s. Twelve runs each then took 9.1 to 13.7 s at 6ccd5251, and 9.5 to 13.3 s at 1700af03. We took that for no regression, and marked the test.
That was the wrong comparison: a reload of the unchanged file took 115 ms of processor time, against 43 ms at c543695c.

Since `kestrelctl upgrade`, a reload keeps the text of its files. That copy grew by doubling and was then shrunk, so 23 MB were written into fresh pages three times. It is now reserved at the file's size, and the reload takes 57 ms.
Twenty runs on a busy machine took 6.0 to 6.6 s, except for four of 9.3 to 10.5 s. The mark is gone. A reload also needs less memory at its peak, which was not measured.

The reordered file has had no new attempt. Parsing 900,000 new lines takes about 0.2 s, and the deadline gives this router 0.14.
