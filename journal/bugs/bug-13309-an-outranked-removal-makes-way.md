# Bug 13309: an outranked removal makes way in a full list

Status: open (wrong yes). **A missed removal below a higher version that falls.** A device has missed or lost a removal, no peer has brought it for a period, and a higher version is in force. The device forgets that it lacks the removal if its list of awaited rosters then overflows, which takes 64 rosters declined by full subtrees, or thousands lost by the disk. If the higher version is later cut off or gets a rival, the removed member is allowed until a peer brings the removal. To remove a member for good, revoke his key.

It is what is left of [bug 13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md). Release 0.3.0 forgets such a removal after one period, however short the list is.

**Cause.** The list is bounded, since a thief can sign rosters without end.

**Tried.** To keep outranked entries like any other. They then pushed out removals that would decide at once, which is worse ([bug 13308](bug-13308-outranked-entries-push-out-a-removal.md)).

**Test.** `nor_is_the_one_that_made_way_forgotten` is marked.
