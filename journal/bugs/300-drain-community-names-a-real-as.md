# The community of a drain was one that operators use for AS 8326

**Found by:** a model testing the operator's tools. It came with the fix of [242](242-preference-one-lingers.md).

**How it showed:** With a scheme in which `OUR_ASN:1:PEER` means "not to that peer", a customer's route reached AS 8326 after the upgrade.

**Cause:** `OUR_ASN:1:8326` had become a tag, and tags from outside are removed before any rule sees them.

**Fix:** The tag is `OUR_ASN:1:4294967295`, a number that no AS has. It is still reserved, and still has its upgrade step.

**Test:** `tests/system/operations/test_upgrade_strips_a_community.py`.

**Cost:** None.
