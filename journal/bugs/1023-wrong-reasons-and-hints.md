# `explain` and `--check` gave wrong reasons, or none

**Found by:** a model that used Kestrel as an operator would.

| how it showed | fix |
| --- | --- |
| "The host has no working route", for a prefix that `ip route` shows | `explain` adds that Kestrel's own kernel routes do not count. |
| `from = "static"` ignored BIRD's routes in silence | `explain` says why any route or subnet of the host is left out, by the code that decides it. BIRD gives all its routes one protocol, so they are still not taken, and the manual says so. |
| Nothing said "RPKI invalid", or showed the ROA | `explain` and `show route` name up to four covering ROAs, also for an accepted route. |
| `graceful_shutdown` led to `graceful_restart`, and `add_extended_communities` to a key that refuses them | A suggestion may differ in a third of its letters, where it was half. These keys, `if.origin` and `rt:` values get advice of their own. |
| A collector was told to set `internet_baseline`, which feeds do not inherit | Feeds and collectors cause no such warning. |
| A feed's `export` rules were valid and void | They get a warning, and so do a collector's `import` rules. An error would refuse files that load today. |
| A draft of the main file could not be checked from another folder | `--draft` takes the main file too. |
| The lab started 3,233 daemons on two cores, and then quoted an empty cause | It warns above 75 to a core, and quotes a cause only if there is one. |

Two more needed new commands. `doctor` names a path that drops large packets, and leads to `tcp_mss`. `watch --offers` shows a hijack that is not the best route, though `history` still follows only that.

**A wrong guess:** The ROAs were first appended to `reason`. An existing test showed that programs may compare that with the reason in `show received`, so they have a field of their own.

**Test:** `tests/system/operations/test_reasons_and_hints.py`.
