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
