# Quicker builds, and CI in stages

## The problem

At e0211dd8, CI took 46 minutes on 32 cores, one step after another, and editing one header of the core rebuilt 182 objects. An empty file that includes `router.hpp` costs many seconds, so most of a build was reading the same headers again.

## Batches

CMake now compiles each library and test program in batches of 16 files.

| | one file at a time | in batches |
| --- | --- | --- |
| `make`, on 32 quiet cores (one run each; the second has 6fcb6c51's further code) | 147 s | 54 s |
| the compilers' time for `src/`, on a shared machine | 2,495 s | 826 s |
| the same with all tests and benchmarks | not measured | 1,675 s |
| the largest compiler, sanitized | 1.8 GiB | 2.4 GiB |

Other batch sizes were not timed. The daemon's speed did not change [within the noise](where-the-time-goes.md), though that comparison has other changes too.

About 25 names clashed between files. They were found by compiling each whole library as one batch (`-DCMAKE_UNITY_BUILD_BATCH_SIZE=0`), so that a new file, which shifts the batches, uncovers no old clash.
The stories and the router's tests share too many names, so each of those files has a namespace of its own.

Two surprises: a local `describe` hid a function of the enclosing namespace from a later file, and `core/import` had never named its need of `core/policy`, since no test had linked the object that has it.
An overload in one file could also capture another's call in silence. A listing of all local names found ten that two files shared, each with parameters of unrelated types.

clang-tidy still takes one file at a time, which costs 5,000 CPU-seconds. Batches would be cheaper, but some of its checks look only at the main file, and this is what shows that each file compiles alone.

## Stages

Most system tests wait, and the compilers do not. These costs decided what runs side by side:

| work | CPU-seconds | a worker's use of a core |
| --- | --- | --- |
| the sanitized build; that for threads; the fuzzers' | 3,200; 600; 600 | |
| the simulator and the unit tests; sanitized, from a sample | 620; about 5,000 | |
| the ordinary system tests; sanitized, from a sample | 3,300; about 4,200 | 17%; about 22% |
| the heavy tests | 1,300 | 42% |

The heavy tests had three cores each, and all passed with one each on a saturated machine. So CI gives them one.

Separate cores do not separate everything, since all network namespaces share Linux's routing lock ([436](bugs/436-tests-share-the-routing-lock.md)). The tests marked `alone`, the history checks, the system tests and the sanitized system tests therefore follow each other, and only the other work fills the remaining cores.
Running the last two together would save about five minutes, and was not tried.

| way to give a stage its cores | result |
| --- | --- |
| CTest's `PROCESSORS` and `PROCESSOR_AFFINITY` | It orders the stages well, but Debian's CTest 3.25 sets no affinity: every stage kept all 32 cores |
| `taskset`, and `wait -n` for the next stage to end | It passed a small trial, but bash can forget a job that ends during a foreground command |
| **`taskset`, and a pipe on which stages report** | kept |

A background job of a script ignores SIGINT, and its children inherit that, so each stage restores the signal.

## The stages' times

These are from a run of 3c5d456b on 32 cores, with empty build folders. It was stopped after 19 minutes, since two checkers had failed.

| stage | cores | seconds | cores in use |
| --- | --- | --- | --- |
| build | 32 | 91 | 20 |
| 1,000 daemons | 32 | 55 | 9 |
| `alone` | 4 | 243 | 0.8 |
| the sanitized build; that for threads | 14; 10 | 256; 85 | 12.6; 8.6 |
| lint | 14 | 421 | 13.2 |
| the simulator and the unit tests | 4 | 179 | 3.8 |
| the history check; sanitized | 10; 14 | 137; 196 | 2.8; 8.0 |
| `heavy` | 8 | 387 | 3.4 |
| the fuzzers | 10 | 113 | 8.3 |
| the system tests | 16 | 315 | 10.1 |

The sanitized system tests then waited for 18 cores while the sanitized simulator held 16, so that one now has 14. Beside other work on the same cores, an earlier run took twice as long.

A whole run of 2df59e4f from empty folders took 1,661 s, which misses the target of 25 minutes. Lint, with 495 s on 14 cores, held up the history checks. So the sanitized build now gets 28 cores, and lint 24 after it.
The sanitized simulator took 505 s on 14 cores, and the sanitized system tests 347 s on 18. [One of those failed](bugs/1032-few-losses-wait-on-a-busy-host.md).

## What keeps it above 25 minutes

A run of 349af500 from empty folders took 1,866 s, against 46 minutes at e0211dd8. **That misses the target of 1,500 s.**

| stage | from second | seconds | cores | cores in use |
| --- | --- | --- | --- | --- |
| build; 1,000 daemons | 1; 92 | 91; 51 | 32 | 22; 9 |
| the sanitized build | 143 | 182 | 28 | 19 |
| `alone` | 143 | 241 | 4 | 0.8 |
| lint | 325 | 281 | 24 | 22 |
| the simulator and the unit tests; sanitized | 325; 773 | 217; 982 | 4; 8 | 3.7; 6.9 |
| the build for threads; its tests | 384; 773 | 201; 270 | 4; 6 | 3.7; 1.3 |
| `heavy` | 585 | 368 | 8 | 3.1 |
| the history check; sanitized | 606 | 137; 167 | 10; 14 | 2.2; 6.6 |
| the fuzzers | 743 | 132 | 10 | 8.3 |
| the system tests; sanitized | 1,043; 1,385 | 342; 366 | 24 | 9.4; 12 |
| the lab; sanitized | 1,751 | 113; 115 | 6 | 0.5; 1.4 |

The stages compute for about 32,000 core-seconds, which is 1,000 s of all 32 cores. The rest is waiting in real time. `alone`, `heavy` and both kinds of system tests share Linux's routing lock, so they run one after another, and take 1,317 s by themselves.
Putting [four tests on a core](chance-failures.md#four-tests-to-a-core) saved two minutes, and failed three times in about five runs. Running the lab's stages earlier would save about 115 s, which is not enough, and was not tried.
