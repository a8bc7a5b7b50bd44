# Listings left out extended communities

**Found by.** A model playing a day at an exchange.

**How it showed.** A rule could match a route target that no listing showed, in JSON or as text.

**Cause.** They are stored as raw attributes. Listings showed only the type codes of unknown ones, and this type is known.

**Fix.** Listings name each as a rule would: `rt:64500:7`, `soo:192.0.2.1:7`, or 16 hexadecimal digits.

**Test.** `test_listings_name_extended_communities_as_rules_do` in `tests/system/test_rule_next_hops.py`.

**Cost.** A route without raw attributes costs one more test for an empty list.
