# The system tests on Linux 6.1

Debian 12's kernel, 6.1.197, ran in QEMU 7.2 under software emulation, with two processors and no network device. The programs were the ordinary builds, and the
tests had their usual patience.

| programs | tests | result |
| --- | --- | --- |
| 9432fff | `tests/system/kernel` and `field` but for the `alone` ones; `test_forwarding.py`, `test_kernel_upkeep.py`, `test_host_changes.py`, `test_host_at_random.py`; `sessions/test_second_short_cut.py` and `test_second_short_pause.py` | 212 passed, 2 failed as expected, 1 failed; 34 minutes |
| 2f01e63 | the one that had failed, and the tests of bugs 65, 74, 93, 94, 98, 188 to 196 and 198 | 81 passed, 1 failed as expected |

The failure was a true difference: [6.1 refuses some `onlink` gateways](bugs/new-onlink-gateway-refused.md). Both scripts of [bug 68](bugs/068-second-short-stall.md) pass there.
Nothing with a full table ran, and no time was measured.
