# Reading the checks of the intake

The intake changed no checker, and loosened no test. `test_large_benchmark.py` only gained a case.

One of its new tests was replaced. `test_writer_threads_import.py` expected writer threads after four feeds had each sent a table. They start only if one turn reads from two feeds, so the test failed when the tables came one after another.
It now pauses the daemon while all four send a little, and waits for the threads. Its other assertions are the same.

Three unit tests were added, for a withdrawal, a lost session and a FlowSpec rule amid a table. Each fails if the line that it guards is removed.
