# Bug 2042: a phone that had imported a whole bundle carried no new revocation

Status: fixed

**Found by** an independent check of partial devices. **Fixed.** [Bug 2400](bug-2400-more-revoked-subkeys-than-are-named.md) is what lies beyond the bound.

A phone imported 4,400 revocations of other scopes' subkeys, and was then handed a new one. After six finished meetings with it, a depot still allowed that key.

**Cause.** To a partial store all of them are orphans. The offer ends at 4,096 and begins with each signer's oldest, so the only one that was news was the first to be cut.

**Fix.** A partial store whose offer is cut names up to 2,048 more: the last to arrive and the last to be signed, in turns. Half are shared down the tree, so a thief's flood leaves every other subtree its latest.

To reorder the old list was the first idea. It would have lowered a bound of limit D. And among 2,500 teams a fair share is under two names, so a tablet's burst of revocations would have been cut all the same. Arrival alone fails if the bundle comes after the news.

**Test.** `new_revocations_cross_beside_more_old_ones_of_other_scopes_than_a_meeting_names`.

**Cost.** No refusal. Such a phone names about 45 pages more, and a partial peer may store those orphans within its room.
