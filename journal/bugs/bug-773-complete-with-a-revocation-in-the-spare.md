# Bug 773: a meeting is complete although the carrier has not stored a revocation that it sent

Status: fixed by the home

**Found by:** the simulator (seed 78674 at the time), in a check of the fix of [bug 772](bug-772-an-enrollment-crosses-alone.md).

## How it shows
A carrier sends an enrollment with a revocation from its spare. The peer stores both, and reports `complete`. It says that the key is revoked, while the carrier only refuses to answer. Neither says yes.

## Cause
The marks were agreed before the enrollment crossed, and a revocation is not sent back to the peer that it came from. So the carrier never declines it in that meeting.
The fix of bug 772 stays: before it, such a meeting was complete too, and the peer could say yes.

## Fix
Promise 2 rules out `complete`: the peer now has a mark that the carrier lacks. So both reports count the subtree of the key's sponsor as unsettled. The meeting is partial, or cut if the sponsor is a root (`meeting/progress.rs`).
The carrier knows what it took from its spare. The peer assumes it of a revocation that comes with its key's enrollment where the carrier has said that it is no witness. The wire and the agreements are unchanged.

Sending the revocation back was rejected. The carrier would decline it, nobody catches up in a meeting in which a disk declines facts, and promise 5.5 says that a new device does catch up from such a carrier.

## Test
`test_no_meeting_is_complete_that_leaves_it_in_the_spare` and `test_nor_does_the_carrier_call_it_complete`, and seed 78674 at the time.
The simulator's judge of progress now lets such a meeting be incomplete on sound disks too, since the spare waits for maintenance (seed 9101815). Its judge of `complete` is unchanged.

## What it cost
A meeting may be called partial or cut although the carrier had stored the revocation, if it was no witness there for another reason or stored it meanwhile. The next one is complete.

## What an independent check found

If the peer knows the key already, the meeting is still `complete` although the carrier has not stored the revocation. And after an old overflow of the spare, two sound disks can be told that their meeting was `cut` by a disk. No fix of either was tried. `test_it_waits_in_the_spare` and `test_a_stored_revocation_cuts_no_meeting` are expected to fail.
The simulator's `Progress` is looser than the rule: it excuses an incomplete meeting after any `Unvouched` and any enrollment with its revocation, and so does not see the second case.

## With the home
A revocation that the log lacks is now in force, so such a meeting is rightly complete. Both marked tests pass: see [the restated tests](../checks/home-tests.md#the-tests-of-real-processes).

The simulator's check is now [as strict as the rule](../decisions/contract-judge.md#the-old-judge-and-the-home).
