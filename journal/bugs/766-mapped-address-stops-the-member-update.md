# One member's IPv4-mapped address stopped the update of all

**Found by:** a model testing the connectors.

**How it showed:** A member listed another's address as `::ffff:10.0.0.12`, and `kestrel-members` ended with status 1.

**Cause:** The tool took it for an IPv6 address and saw no clash. The daemon read it as IPv4, and the tool then blamed whichever session came second.

**Fix:** A mapped address is no IPv6 address to the tool, so it costs only the member that lists it.

**Test:** `test_an_odd_entry_costs_only_its_member` in `tests/system/test_member_mishaps.py`.

**Cost:** A member that gave its own IPv4 address in that form must give it as IPv4.
