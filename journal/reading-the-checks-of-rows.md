# A reading of the work for each row, and of the tests' slow reader

A model that wrote neither change read them at 04381189.

## The work for each row

[That change](work-for-each-row.md) altered no existing test or checker, and no fault was found in it.

- The quick reading of labels stays inside the body. It needs eight bytes after each label, and reads at most eight past the last.
- A fuzzer compared `read_body` with that of 4b15e60b on 6.6 million bodies, of which 1.8 million were valid. Each lay in a buffer of its exact size, under the address and undefined-behavior sanitizers. The verdicts, error texts and blocks were the same, apart from the intended rounding of `longest`.
- `tests/system/catalogs` passed once with a sanitized daemon, at four tests to a core: 60 passed, and 16 were skipped by their marks.

## The slow reader

The scripted reader now [goes by the clock](chance-failures.md#four-tests-to-a-core). **The change is sound, and stays.** The old reader was slower than stated, by as much as the host was busy. Each test now gets the rate that it states, or less.

| question | answer |
| --- | --- |
| Can it read faster than stated? | Only by 50 ms' worth. Every read was logged in one run of all the tests that set a rate, and no stretch was further ahead. That is 0.4% of a deadline of 14 s |
| Can the tests of deadlines still fail? | Yes. Each backlog, sent in order, would outlast its test's limit at the stated rate. The closest is "the later ones share their paths": 335 kB at 16 kB/s would end 18 s after the loss, against 14 s. This is worked out from the messages' sizes. No daemon with those faults was run |
| Does a test need a reader that is slower than stated? | No. Those that assert that the reader is still behind have wide margins. `test_a_slow_readers_beaten_route_has_its_time_from_its_loss` read 147 kB of about 500. `test_a_neighbor_that_stops_reading_is_closed_and_a_slow_one_is_not` read 121 kB of over 800. `test_a_refresh_during_the_first_transfer_brings_everything_again` read 1 kB of over 400 |
| Did any fail under load? | No. The 45 tests in question passed four runs at three or four to a core, beside compilers; one is an expected failure. The 22 that run under the sanitizers passed there once, at two to a core |

A stall of over 50 ms is still lost. At four tests to a core, beside compilers, some readers with a backlog reached only half to three quarters of their rate. That makes a test stricter, not looser, but it can fail a sound daemon.
The most exposed are "the later ones share their paths" and `test_early_losses_keep_their_place_before_a_later_backlog`, whose dead routes take much of the deadline to read. In that run they reached 98% and 95% of their rates.
