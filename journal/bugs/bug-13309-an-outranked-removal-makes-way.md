# Bug 13309: an outranked removal makes way in a full list

Status: open (wrong yes). **A missed removal, and too many other missed rosters.** A device has missed or lost a removal, and no peer brings it for a period. It can forget that it lacks the removal if its list of awaited rosters overflows. That takes 64 declined rosters, or on a full disk 16 that include two higher ones by the same admin. The removed member is then allowed whenever no higher version is in force, until a peer brings the removal. To remove a member for good, revoke his key.

It is what is left of [bug 13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md). Release 0.3.0 forgets such a removal after one period, however short the list is.

**Cause.** The list is bounded, since a thief can sign rosters without end. On a full disk it also hardly grows for a signer's lower versions, and a quiet entry that is left out opens no gap. That case was seen for a declined roster ([bug 13315](bug-13315-a-third-version-loses-its-place.md)). For a roster that damage or a wipe has taken, it is known only from the code.

A second reading found a further case in the code: 64 quiet entries that all still decide can push out a new removal that a full subtree declines. Only a wait of one period then stands in for it.

**Tried.** To keep outranked entries like any other. They then pushed out removals that would decide at once, which is worse ([bug 13308](bug-13308-outranked-entries-push-out-a-removal.md)).

**Test.** `nor_is_the_one_that_made_way_forgotten` is marked.
