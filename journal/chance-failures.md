# Tests that failed by chance

One system test failed once in CI. The question was how to find all its kind before they strike.

| method | what it found |
| --- | --- |
| running the system tests again, with 32 or 64 workers on 4 to 10 busy cores | nothing |
| reading every test | tentative IPv6 addresses, threads frozen while they could hold a lock, descriptors that close while they are listed, and five states that were not waited for |
| a preloaded library that puts the daemon to sleep for up to 150 ms at a fifth of its sends and waits | two races, and both tests that compared times |
| the same for BIRD, FRR and OpenBGPD, and delays of up to 1 s in the scripted speaker | nothing |
| the lab and the history check on two busy cores, also with the delays | the last three points below |

Load alone slows both sides alike, and so keeps the usual order of events. Delaying one side does not.
The delays also fail tests that are sound: a daemon that sleeps is not starved, so BFD does not slow down for it and
no keepalives are sent in its place.

- **The failure itself** was the daemon's fault: see [receive buffers](crowded-hosts.md#receive-buffers).
- **A keepalive's cost** among 4,000 neighbors was compared with that among 10: 95 us against 78. But most
  of that is the wake-up, and a late daemon reads several at once, which gave 78 against 7. The test now counts
  the heap pages that a turn touches: 0.8 MiB, against 6.6 for 0.1.0, which visited every neighbor. The count
  ranged from 0 to 800 KiB until the TLB was flushed along with the marks.
- **Two BIRDs** that collide may close both connections, and the second Cease hid the collision in the log. The lab took
  that for a reset without cause in 1 of 100 cold starts of 40 routers.
- **Planted suspicions** erased a link's real cuts from the record, which broke the very rules under test. They now
  take a link that was never cut.
- **Kernel tables** share one lock among all namespaces. Beside the lab's tests on two busy cores, the history
  check's routes waited 15 s for it. The two now run one after the other, which costs a minute for each build.

## The time that CI takes

Run one after another on 20 cores, the stages took 19 minutes: 6 for the two builds, 5 for clang-tidy, 6 for
tests that mostly wait, and the rest for the fuzzers. So the sanitized build, the fuzzers' build and the linters now run
beside the tests, in Linux's idle class, which a waking process displaces at once. The sanitized history check
passed on two cores with such a compiler on each. On 32 cores the whole run takes 10.3 minutes.

With 1,950 system tests it had grown to 29 minutes. These times were taken on four cores of a busy machine.

| finding | change |
| --- | --- |
| The ordinary system tests add up to 9,000 s, and the heavy ones to 2,200 s. The longest take 94 s. pytest-xdist hands each worker a run of consecutive tests, and slow tests stand together | The longest start first, one at a time. Twelve workers were then busy for 92% of the run, and four on the heavy tests for 95% |
| The ordinary tests use an eighth of a core each, and passed with three to a core | two to a core in place of one and a half, except under the sanitizers |
| The heavy tests passed with one core each | three cores each in place of four |
| Under the sanitizers the router's unit tests take 177 s, and one seed of reloads as long. In a fresh folder CTest started the former almost last | both start first |

Other ways were not taken. Running the history check beside other tests would bring back the waits for the kernel's lock.
A compiler cache gains nothing on a fresh machine, and all builds but the first already run beside the tests.

## Two suites and a build at once

Two tests failed while the plain and the sanitized system tests ran together, beside a build, with no idle processor time. Neither was changed.

- In `test_more_removals_than_the_kernel_can_report_are_put_back`, the test's own `ip` took two minutes, with the daemon stopped. Its sessions had then expired. That matches [436](bugs/436-tests-share-the-routing-lock.md).
- In `test_bfd_slowing_reload`, BIRD declared a sanitized daemon down at an interval of 10 ms. One of the two had probably waited 30 ms for a core, but nothing recorded that.

## The control of bug 643's test

`test_plan_misses_a_backups_preference_control` failed a run of CI on c23de1e3. If the peer's route is announced before the iBGP route comes, it stays installed for a moment.
The plan then ran in that moment, and rightly said that nothing would change. Forcing that order failed it three times of three, at 0b9a948f too. The test now waits until the iBGP route is installed, and asserts the same.

## A drain before the borders had met

`test_with_full_tables_a_drain_loses_no_packet_and_a_cut_is_repaired[4]` failed a run of CI on 5baa70d5, with packets circling for 0.15 s. The logs show the drain beginning 0.3 s before the session between the first two borders came up.
The set-up waited only for `settled`, which a border without that session can be. It now waits for the sessions too. That order was not forced, and no reader has seen this change.

## A silence of BFD after a reload

`test_writing_out_the_standard_port_keeps_bfd_up_beside_our_own` failed a run of CI on a874a50b. One packet arrived 85 ms after the second reload, and then none for 0.9 s, while both daemons answered commands.
It passed over 500 runs under load on that code, and as many on 350067ea. Two models read the path of that reload, and found nothing that stops the sending. The machine is virtual and loses time to its host, which would explain it, but nothing recorded a stall then.
So the cause is not known. The test is unchanged and unmarked.

## Four tests to a core

To save time, CI ran four system tests to a core, and three under the sanitizers. About five such runs brought three failures. Two were the daemon's: [1032](bugs/1032-few-losses-wait-on-a-busy-host.md) and [1033](bugs/1033-paused-as-a-write-returns.md).

The third was `test_a_lost_table_is_one_entry_and_a_small_history_admits_its_gaps`. It sent 4,000 updates of one prefix to overfill the history, but a prefix is decided once a turn, so they made three changes.
It had passed only because the earlier table's entries fell in the same second, and a pause of 1.2 s made it fail. It now makes 101 changes, and waits for each.

The system tests now get 24 cores, with two and a half to each, and two under the sanitizers. That costs about two minutes.

The case "the later ones share their paths" of 1032's test failed once on a saturated machine, 4 s late. The order of its messages was not recorded then. In 336 further runs, with nine to a core, the order never got worse and none was late.
The scripted reader slept after each message, so on a busy host it read less than its stated 16,000 bytes a second. With six tests on one busy core it read 12,600, and the last dead route went in the 14th second of 14.
It now goes by the clock, and makes up for at most 50 ms. With nine tests on that core it read 15,600 to 16,240, and the last route went in the 10th second. No limit of a test changed.

With six to nine tests to a core, that case, the `control` and `test_what_is_resent_after_the_pause_keeps_no_route_past_the_deadline` failed in both of two runs, beside tests with large tables. Run by themselves on two cores, they passed.
The last one timed out in its own `send`, before it had checked anything. It needs 128 KiB in its socket, and Linux may not grow the buffer of so slow a sender. That is not proved either.

## A run with a load average of 400

The system tests ran beside several meshes and builds, and three failed. One was the daemon's fault: [1035](bugs/1035-a-pinned-daemon-takes-its-host-for-packed.md).

`test_a_sibling_sees_a_drain_before_it_loses_the_route` looked at the sibling's route as soon as the daemon had settled, and found the one from before the drain. Nothing made it wait for the sibling's own reading thread.
It now waits until that route has been replaced or withdrawn, and asserts the same of what follows.

`test_a_lost_bfd_packet_and_delayed_acknowledgements_are_no_cut` saw two suspicions. Its script delays TCP by 0.25 s, and a starved script delays it by more, which is then a real silence. That is not proved, and the test is unchanged.

## Upgrades in a row, under the sanitizers

`test_no_packet_session_or_route_is_lost` failed the sanitized stage of a run of CI on 1c40577d. BIRD and FRR both declared BFD down during the sixth upgrade, which paused routing for 1.28 s in place of 0.3.
The logs' times fit a BFD thread that did not run for about 0.7 s, from before the handover began. The exec is made on that thread, so the same stall explains the long pause.
No code on that thread waits for another, and a thread that only slept woke up to 1.07 s late on this machine whenever many of these tests started together. But nothing recorded a stall in that run, so the cause is not proved.
It did not recur in 312 runs with about two to a core. The test is unchanged. [A silence of BFD after a reload](#a-silence-of-bfd-after-a-reload) looked the same.

Three of those 312 runs failed in another way: the rehearsal "had not loaded the state after 10 s". A debugger found the forked copy waiting for a lock of AddressSanitizer's allocator, which another thread had held at the fork.
The C library's allocator takes its locks around a fork, and GCC 12's sanitizer does not, so only sanitized builds can hang.
Those builds now wrap `new` and `delete` in a lock that a fork takes (`tests/sanitizer`). Without it, that folder's test hung within 17 forks in each of three runs. With it, 1,000 forks passed.

## Six failures in one minute

A run of CI on 1d1a5d67 failed six plain system tests, all within 61 s. The same code had passed that stage in the run before, and every other stage passed.
They were both cases of `test_bfd_slowing_reload.py`, two of `test_kestrels_agree_on_a_new_port`, `test_a_program_that_hangs_is_ended_and_routing_goes_on_meanwhile` and `test_silent_at_both[two_servers-distant]`.
Five lost a BFD session. In the sixth, the test's own script stood still for 2.2 s.

That stage was then run beside a thread on each core that only slept. Those threads woke over 0.15 s late thousands of times, and up to 4 s late, with no steal in the worst cases.
`perf record -a -g` beside the same probe found the cause. In a stall of 3.85 s, one Python process held the core, spinning in `proc_sys_compare` under `d_alloc_parallel`, on a kernel that does not preempt itself.
Every network namespace has its own `/proc/sys/net/ipv4`, and all of those share one hash chain, with one lock taken for each entry. A lookup that misses walks the chain, and starts again if another has added to it meanwhile.

That chain was long because the machine had over 2,000 dead namespaces, each kept by a socket that a killed daemon had left. That is the daemon's fault, [1036](bugs/1036-a-crash-leaves-a-socket-for-weeks.md).
One first lookup took 2.5 to 183 ms, and 0.1 ms once the cache had been emptied. It explains why that stage got slower with each run (485, 504 and 575 s), and why it passed on a fresh machine.
The wrong guesses were the hypervisor, the clean-up of namespaces, and the daemon's count of processes. No test was changed.

With that fix and an emptied cache, the same stage took 342 s. In a whole run of CI the probe woke late 52 times, and by 0.62 s at worst, where that stage alone had shown 5,438.

## An overflow in a checker

A run of CI on 349af500 failed the sanitized history check, and nothing else. The checker added a second to the end of a cut that never ends, which UndefinedBehaviorSanitizer reports. That was no chance failure, and is mended.
