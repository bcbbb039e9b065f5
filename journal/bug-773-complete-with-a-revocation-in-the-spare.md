# Bug 773: a meeting is complete although the carrier has not stored a revocation that it sent

**Found by:** the simulator (seed 78674 at the time), in a check of the fix of [bug 772](bug-772-an-enrollment-crosses-alone.md).

## How it shows
A carrier sends an enrollment with a revocation from its spare. The peer stores both, and reports `complete`. It says that the key is revoked, while the carrier only refuses to answer. Neither says yes.

## Cause
The marks were agreed before the enrollment crossed, and a revocation is not sent back to the peer that it came from. So the carrier never declines it in that meeting.
The fix of bug 772 stays: before it, such a meeting was complete too, and the peer could say yes.

## Fix
None yet, and not tried for lack of time. The receiver could send the revocation back as a late fact wherever the peer has said that it does not vouch for the key. The carrier would then store it or decline it.

## Test
`test_no_meeting_is_complete_that_leaves_it_in_the_spare`, marked. The simulator's judge has no excuse for it. It failed one of 1,500 seeds, where the peer already held the revocation as an orphan.
