# `drain` and `announce` misjudged what this router forwards

**Found by.** A model testing the set-ups that operators have.

**How it showed.** `drain` counted a route-server client's offer as another route. `announce ADDRESS blackhole` denied that a wider route of an earlier table still forwards.

**Cause.** `drain` passed over made-up backups only. `announce` assumed one table.

**Fix.** A client's offer stands in only for another client's. `announce` asks which table comes first, as [`explain`](239-blackhole-behind-a-host-route.md) does.

**Test.** `tests/system/kernel/test_tools_misjudge_forwarding.py`.

**Cost.** None.
