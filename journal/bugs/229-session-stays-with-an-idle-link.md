# A multihop session was ended by the carrier of a link that it once fell on

**Found by.** A model testing the set-ups that operators have, as a lead.

**How it showed.** Its route went for a second, under the subnet of a bridge without carrier. When that bridge later came up and went down, the session ended.

**Cause.** A session leaves only a link that works, so that a dead one can end it. But it also moved onto one that was dead already.

**Fix.** It does not move onto such a link.

**Test.** The last test of `tests/system/kernel/test_carrier_of_the_wrong_link.py`.

**Cost.** None.
