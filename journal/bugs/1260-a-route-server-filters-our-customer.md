# A route server filters our customer (1260)

**Fixed,** before any release had it.

**Found by:** having a scripted route server send FlowSpec rules whose paths began with the AS of our customer, and of our provider.

**How it shows:** Both rules were installed, although the server had sent no route. So an exchange's server, or any member whose paths it does not check, could drop all our forwarded traffic.

**Cause:** Validation compared only the first AS of the rule and of the route. Other external neighbors must name their own AS first, but a route server may name any.

**Fix:** A route server's rule is valid only while the best covering route came from that server, as RFC 8955 §6 asks of the originator.

**Test:** `test_a_route_server_filters_only_what_we_send_through_it`.
