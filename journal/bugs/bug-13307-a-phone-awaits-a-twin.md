# Bug 13307: a phone waited for good for a roster whose twin it held

Status: fixed. It was bred by the fix of [bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md), and was in no release.

**Found by** an independent check of that fix, on real daemons.

An admin signed the same version and list twice. A phone that did not keep the team declined both on a full disk. It later held one of them, and still refused. A partial store takes only one such twin, so no meeting could help.

**Cause.** A roster that the disk declines has two entries: one by its id, and one by its list. The first has no hint, and now never ended.

**Fix.** The entry by id ends when the entry by list does.

**Test.** `a_declined_roster_is_made_up_for_by_its_list_signed_again`.
