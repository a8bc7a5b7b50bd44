# A withdrawn leak's memory was not returned (mended in part)

**Found by:** a model testing gray failures.

**How it showed:** A customer leaked 900,000 prefixes to 48 routers, and took them back. Their memory rose from 62 to 596 MiB in all, and was still there after 70 s.

**Causes:** A longer look showed two. The leak travels in catalogs, which outlast their routes by one to two minutes, so that a healed cut need not fetch them again. Memory fell to 192 MiB after 100 s.
The rest never came back. A part of it is in the arrays that are kept by page, which only grow.

**Fix:** Once a fifth of the pages in use, and at least 2,048, have become vacant, those arrays give the system their pages of zeros. That changes no value, so nothing else needs to know.

| 18 routers, one run each, in MiB | before the leak | with it | 130 s later |
| --- | --- | --- | --- |
| e0211dd8 | 26 | 239 | 79 |
| with the fix | 26 | 239 | 66 |

**Left:** The wait is unchanged, and within the manual's two minutes. A router cannot tell a withdrawn leak from a distant cut, so a shorter wait makes healing dearer.
About 2 MiB stay in each router. 0.3 MiB of that is an array whose vacant entries are not all zeros, and the rest is in the heap and was not traced.

**The attempt at the wait.** [A patch](../experiments/shorter-memory-of-catalogs.patch) lets a catalog outlast its routes by 25 to 50 s. Its story has four simulated routers and 10,000 prefixes, and tries each case at ten phases of their clocks.

| | today | with the patch |
| --- | --- | --- |
| the prefixes are freed after at most | 118 s | 49 s |
| heals that fetch catalogs again, after a cut of 45 s | 0 of 10 | 5 |
| of 60 s | 0 | 10 |
| of 90 s | 2 | 10 |

It meets the 70 s. But the heal after a cut of a minute then fetches the catalogs anew, to spare memory that returns a minute later anyway. It was not kept.

**Tests:** `tests/unit/base/zeroed_array_test.cpp` tests the release, and `TheirMemoryIsBackAboutTwoMinutesAfterTheLastRoute` in `tests/sim/stories/catalogs_test.cpp` the wait. No test measures the process's size after a leak.
