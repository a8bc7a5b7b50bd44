# The documents contradicted each other in 15 places

**Found by.** A model listing the promises of c543695c.

**How it showed.** One page stated a rule, and another an exception to it, or a different figure. For example, the standards page called MRT logs of UPDATEs absent, while the manual offered them.

**Cause.** Several pages stated the same fact, and a change rewrote only one of them.

**Fix.** The manual was rewritten. A model then searched the pages for each of the 15 statements, and found it gone or given its exception.

**Test.** None can check prose. `test_links_in_docs.py` checks only the links between the pages.

**Cost.** None.
