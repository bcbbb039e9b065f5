# Bug 805: a revocation from the spare cuts off another on its way, and the meeting is called complete

Status: fixed by the home

**Found by:** the simulator (seed 75000033 at the time).

## How it shows
A carrier has stored the revocation of a key, and has that of an admin above the key only in its spare. After a meeting that the carrier calls `complete`, its peer knows only the admin's. That breaks promise 2. The key is cut off or unknown there, so it gets no yes. But if a live sponsor enrolls it, the peer can trust it until it meets a holder again, as in bug 13.

## Cause
The admin's revocation goes ahead of the stored ones. The peer stores it, and so drops the key's, whose enrollment is now cut off. Such a revocation crosses only as an orphan. It is none at the carrier, whose store does not know that the admin is revoked, and the peer does not send the admin's back.
The fix of [bug 773](bug-773-complete-with-a-revocation-in-the-spare.md) covers only a revocation that leaves the spare along with its key's enrollment.

## Fix
None. It was found after the last change of the rules, and no fix was tried. One is possible: both reports could count the admin's subtree as unsettled, as in bug 773. The peer cannot tell what came from the spare, and the carrier cannot tell what was dropped, so that changes the outcome of most meetings in which the spare passes anything on.
Once the carrier has stored the admin's revocation, the key's is an orphan, and crosses.

## Test
`no_meeting_is_complete_in_which_the_spare_cuts_off_a_revocation_on_its_way` in the simulator's `found/disks.rs`, marked, with a control. The judge has no excuse for it, so a rare fresh seed fails with `Complete`.

## With the home

The carrier's revocation is in its sums, so the meeting treats it like any other. See [the home](../decisions/home.md).
