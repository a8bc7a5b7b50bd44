# `announce --file` refused block lists

**Found by:** a model testing the release.

**Cause:** Each line had to begin with a prefix, and only `#` began a comment.

**Fix:** A bare address stands for one host, and `;` begins a comment too. That holds for `withdraw --file` as well, but not for the configuration's lists, where a missing length is more likely a mistake.

**Test:** `tests/system/operations/test_announcing_a_block_list.py`.
