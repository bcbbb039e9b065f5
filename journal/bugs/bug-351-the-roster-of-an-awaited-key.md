# Bug 351: the roster of an admin whose revocation had no place let keys in

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

On real daemons. A full team dropped the revocations of eight deputies. After a raise the device refused about each of them, and yet said yes for a key that only their rosters listed.

## Cause

Only a question about a key's own chain looked at the revocations that are awaited.

## Fix

So does an answer about a team, for the signers of the roster in force and of the conflicting ones above it (`device/answers.rs`). So does an edit of that roster.

## Test

`the_roster_of_an_admin_whose_revocation_…` in `meetings/same_facts/no_room/unnamed.rs`, which failed before. On real daemons the yes is now a refusal. The simulator allows it only for such a roster.

## What it cost

An honest admin that is enrolled below that sponsor during the wait stops its team's answers with its first roster, until the wait ends or an earlier admin signs a higher one.

## An independent check

It ran this test, and found in the library that the keys which such a deputy had enrolled get no yes either, even if their enrollments were pending before the wait began. Such a deputy still counts as a witness for other keys, like any thief that is not known to be revoked. It only read the rule for rosters and edits, and found no fault.
It read the simulator's allowance, and ran 600 fresh seeds, of which none failed. The allowance needs eight revoked keys on offer in a subtree that may have been full, and a deciding roster that is signed below the named sponsor. But it never ends, and does not ask when that roster's signer was enrolled. So the simulator would not notice a wait that lasts too long, or one that holds up an earlier admin's roster.
