# `doctor` and `show churn` gave wrong advice, or none

**Found by:** a model that tried them on healthy and faulty routers.

| how it showed | fix |
| --- | --- |
| A reflector, a route server or a collector with `[fib]` and no forwarding got `not_forwarding`, though it withheld nothing | A router with only such neighbors is exempt. |
| A neighbor that hung up led to advice on passwords and firewalls | The advice is to check that it runs, and to read its log. |
| FlowSpec rules past `max_filters`, after a malformed rule, or missing from the kernel had no finding | Each has a code. |
| `show churn` gave a total for "the last 5 minutes" when it held one | It says "at least", and names `history_kib`. |

In replays of real feeds, the default 128 KiB held 60 to 110 s. The busiest prefix was the same as with 8 MiB in four of five, and the fifth was nearly a tie. So the default stays.

**Test:** `tests/system/test_doctor.py` and `tests/system/test_watching_offers.py`.
