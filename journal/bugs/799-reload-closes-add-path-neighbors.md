# Near a memory limit, two kinds of reload were accepted and then closed healthy sessions

**Found by.** A model testing the operator's tools.

**How it showed.** One reload opened the export policy of four ADD-PATH neighbors. Another brought a new RPKI file and a rule that tags valid routes. Sessions then ended with Cease 6/8.

**Cause.** The reload's estimate counted held paths only for a session that begins to get backups. It also tried the new import rules on the old RPKI records.

**Fix.** Near the limit, the forecast of `plan` runs over a sample of pages, and each further path counts 10 bytes (`path_growth.hpp`). Both estimates use the records that the reload has prepared.
Counting every path that an edited neighbor could get was dropped on paper, since it would refuse the reload that narrows a policy to mend a shortage.

**Test.** `test_reload_closes_add_path_neighbors.py` and `test_reload_with_new_roas_closes_a_provider.py` in `tests/system/stress`. Both failed before for their finder.

**Cost.** Routing waits for the sample, which is 512 pages divided by the number of neighbors. That time was not measured.
It is an estimate, and is too low where a few paths are gained in each of many pages. `plan` still estimates memory by the running records, so it can pass a file that the reload refuses.
