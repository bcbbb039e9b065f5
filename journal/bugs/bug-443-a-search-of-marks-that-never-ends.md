# Bug 443: beside a thief's revoked subkeys, short meetings are always cut

**Found by:** an independent check of the fix of bug 441, with real daemons. That fix brought it.

## How it showed

A stolen tablet left the same 9,000 to 20,000 revoked subkeys on two devices, 400 more on one of them, and filled the other. The one with room lacked no revoked key, yet all of 18 meetings of 3 s were `cut`. A meeting needed 9.5 s to end `partial`. And neither device showed that another team's revocation had reached the other.
Answers and honest facts were not held up.

## Cause

Marks that only the side with room has keep the parts of its search unlike for good. Each part costs a round trip, and nothing is remembered between meetings. While any search was open, a meeting also withheld whom its revocations had reached.

## Fix

A search or a survey no longer withholds that, since it lies only where nothing counts as agreed.

**The `cut` is open**, and no fix was tried. The searcher could remember the peer's fingerprints of the parts in which it lacked nothing, which needs a salt that outlasts a meeting. Undoing the fix of bug 441 would bring back a wrong yes, which is worse. Revoking the tablet ends it.

## Test

`a_search_that_is_cut_does_not_hide_…` in `meetings/no_room/full_carrier.rs` fails without the fix. `short_meetings_end_partial_beside_marks_that_stay_unlike` is expected to fail.
