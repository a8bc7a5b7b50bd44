# A name that was never answered held its catalog's routes back for good

**Found by.** Reading the manual against the brief.

**How it showed.** A neighbor that offered catalogs, and replied to no NAME, never got those routes, against promise 3.

**Cause.** Announcements waited for HAVE or REFUSE without limit.

**Fix.** After 20 to 30 s the routes go in UPDATEs. The name stays bound, so a late reply still counts. Time in which the neighbor's socket is full, or
in which we still owe it bodies, is not counted, since UPDATEs would be no quicker.

**Test.** `ListedRoutes.GoInUpdatesIfANameIsNeverAnsweredAndByNameOnceItIs`.

**Cost.** A neighbor that is starved for over 20 s gets UPDATEs that it might have been spared.

**What remains.** A neighbor that always says WAIT makes each hold on its backup last the full 1.7 s, and those add up along a path: in the story `Liars`,
up to 4.6 s over plain BGP when every router does so. Every promise holds meanwhile, which that story checks; only its limit of 1.5 s is waived.
Until the time is up, such a WAIT is the same message as that of an honest router behind a slow one. So no rule can shorten the first hold on a session for one
and not for the other.

**Failed attempts.** Ignoring the WAITs of a neighbor that had let a hold run out, until it next answered. Six of the twelve meshes still missed the 1.5 s, by
up to 3.3 s, and it would cost honest neighbors on a crowded host their questions.

**Tests of what remains.** With version 2, a backup was announced after 0.06 s if its source answered, 0.12 s if it came in an UPDATE, 0.46 s if the source was mute,
and 1.84 s if it said WAIT. [A shorter wait for the mute](new-waits-add-up.md) was tried. Version 3 allows those two 2 s and 10 s by design, which
`tests/system/catalogs/test_unanswered_question.py` tests as limits. Its first demand, 0.3 s, is marked as expected to fail. In `test_worn_catalogs.py`, 100 reloads
that each change one prefix make a new session take 5,090 bytes, where the same table takes under 1,000 when fresh. [Cutting catalogs again](../catalogs-lasting.md#cutting-again) was built, and failed.
