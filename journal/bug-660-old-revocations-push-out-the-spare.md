# Bug 660: old revocations push a new one in the spare out of a handover

**Found by:** an independent check of the fix of [bug 610](bug-610-the-spare-pushes-out-stored-revocations.md), which caused it.

**Open.**

## How it shows

Nobody cheats. All devices have long held 224 revocations. A carrier's disk declines a new one, which waits in its spare. It calls a tablet that cannot read its store. After the repair, and a meeting with a witness that has not heard, the tablet says yes for that key. Before that fix it did not.

## Cause

`final_revocations` in `meeting/admission.rs` gives the spare only the places that the stored ones leave. In a network of any age they leave none.

## Test

`BehindOldRevocations` in `processes/test_passing_on.py`. Its control has 200 old ones.

## A possible fix

Keep the last few of the 224 places for the spare. That was not tried. Undoing the fix would let a thief's junk push out half of the stored ones, which is worse.
