# A BMP collector whose host had vanished showed as up for 941 s

**Found by.** A model testing faults that other daemons have had.

**How it showed.** If a route changed after the host had gone, `kestrel_bmp_up` stayed 1 for a quarter of an hour. An RPKI cache that vanished before a query had the same socket settings.

**Cause.** Linux sends no TCP keepalive while bytes are unacknowledged. It retransmits them instead, 15 times.

**Fix.** `TCP_USER_TIMEOUT` of 30 s, with probes from 15 s on. The timeout counts afresh from a write, so a write just before the probes give up makes it 60 s in all.
A timeout of 60 s would have broken the manual's minute in that case. Silence can only be told by a timer.

**Test.** `test_a_vanished_collector_is_noticed_while_a_change_is_on_its_way` in `tests/system/test_monitoring.py`.

**Cost.** Linux applies that timeout to a closed window too (`tcp_probe_timer`). So a collector that reads nothing for 30 s is dropped, dialled again, and sent the table anew.
Polling `TCP_INFO` would spare it, but window probes back off to two minutes, so a full collector that vanished would still be missed.
