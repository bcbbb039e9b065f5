# Bug 113: a thief's bare keys keep peers from catching up

Status: fixed

**Found by:** an independent check of the fixes of bugs 2 and 7.

## How it showed

A thief called during a repair, with more revocations of its own subkeys than the spare has slots, and never sent them again. The device still answered outside the thief's subtree, but a new device could not catch up from it. That was shown on the library.

## Cause

The device is no witness for a bare key, and catching up needs a witness for everything but full subtrees. For the same reason it signs no snapshot.

## Fix

A meeting now also catches a device up if it has agreed on everything, and the witness has vouched for all but subtrees that are narrower than a root's (`only_unvouched` in `meeting/progress.rs`). The agreement still does not cover those, so no yes there rests on it.
A device that has lost its past doubts the keys at their tops, even those of its own chain, until it meets another witness.

A first draft counted such a meeting as exhaustive for every purpose. By reading, it could then clear a doubt of a key for which it had not vouched, since a doubt names only the top of a subtree, and two witnesses may name different tops.
So such a meeting counts only for a device that has not caught up. It is no second word, and does not let a device revoke an earlier key.

A thief could get the same by enrolling one of its bare keys over 512 times, which made the device no witness for anything, even after the thief was revoked. Bare keys no longer have that bound. It saved little: they are looked up once, and each had its own 512.

## Test

`thieves/spare_overflow.rs::nor_does_one_that_leaves_bare_keys` was the expected failure, and is unchanged. `thieves/spare_witness.rs` has the doubts, for bare keys and for a mark, and the many enrollments.
The simulator now allows that a device which caught up in such a meeting still doubts those keys after its second witness, as it does for a skipped subtree.

The Python client's `test_a_peer_that_does_not_vouch_for_a_subtree_catches_no_device_up` pinned the bug, and was replaced. For a root's subtree it demands the same. For an admin's it now demands that the device is not confirmed, and refuses about that admin.
An independent check ran the replacement, and found it too weak. That witness is the root above the admin, so the device is not confirmed and refuses about the admin even if nothing is left out: a run without the message showed all that it asserted.
It now demands the reason `not_agreed`, that the admin's key is doubted, and that the reason changes once the peer vouches. The run without the message gives neither of the first two. That the device catches up at all is the intended change of the rule.

## What it cost

A fresh key that has caught up so is a witness that has not heard of those revocations, as is any device that had caught up before.

**Left:** such a device still signs no snapshot or bundle. Nobody catches up from it while it is no witness for anything: its mark covers the network, or the keys in its slots have over 512 enrollments and are not stored yet. Any other witness will do.

## The independent check

It staged the mark over 16,384 enrollments, which one stolen tablet can arrange, and [mended it](bug-303-a-large-mark-ends-all-witnessing.md). The rest it only read:

- The tops come first among the doubts, so they stay while any later key does. A thief that names its own tops can reorder the doubts, as it could by a full subtree, but needs a second stolen key to gain by that.
- A top on the device's own chain is cleared by any next witness if the second copy is whole, even by that key's thief. Such a device has never heard of the revocation, so it is no worse off than one that lost nothing.
- The simulator's allowance needs a word from outside the first witness's branch, as the rule does. But it was also given for a witness that left out a whole root, from which nobody catches up. That is tightened, and a second check read that it now matches `only_unvouched`. The simulator does not ask that the tops are doubted: only `spare_witness.rs` does.

The refitted planted bug `first-witness-believed` was run, and is caught in 219 of the first 500 seeds.
