# A router that could not stand our capabilities never got a session

**Found by:** a model that played an old router.

**Cause:** After a refusal we left out only our private capability. No setting left out the role or extended messages. A router that hung up without a NOTIFICATION was offered the same for ever.

**Fix:** The offer shrinks in two steps: first the private capability goes, and then the newer ones that the neighbor does not offer itself. A refusal takes one step for good.
Every second hang-up in a row takes one until a session comes up.

**Why a timer:** Most hang-ups have other causes: a neighbor that is disabled, or still has our old connection, or a proxy whose far end is down. Simply offering less would then
leave two Kestrels without catalogs, and others without the check of roles, for the whole next session. So after two hang-ups we delay our OPEN (RFC 4271's DelayOpen):

| the neighbor then | we |
| --- | --- |
| hangs up anyway | know that our OPEN was not the cause |
| sends its OPEN | offer all that it offers, so nothing is lost |
| stays silent for 1 s after we dialled | guess. If it then proves to be a Kestrel, we start again |
| stays silent for 0.3 s after it dialled | send the whole OPEN, since it may be a Kestrel that waits too |

**Not done:** RFC 5492 §3 suggests an OPEN with no capabilities at all. That would silently lose IPv6 and four-byte AS numbers.

**Test:** `tests/system/test_refused_capability.py`, and `AfterHangUps` in `tests/unit/session`.
