# Bug 580: a revocation in the spare never reached a trusted peer

Status: fixed

**Found by:** an independent check of the fixes of bugs 490 to 495, on real daemons.

## How it showed
A carrier's full disk had declined a revocation. After six complete meetings with it, a tablet still said yes for that key. So it did if the carrier's store was damaged, and the revocation acknowledged.

## Cause
Meetings read only the store. Only a refused peer got anything from the spare.

## Fix
`meeting/unstored.rs` shares what waits whole down the tree. An admitted peer gets it in `Latest`, which earlier releases read too. The leader then leaves out `Everything`, or a follower with the same store would hang up first.
It also goes among the final revocations and the last words, and a device that cannot read its store sends it before its `Bye`. Bugs [610](bug-610-the-spare-pushes-out-stored-revocations.md) and [611](bug-611-junk-shares-the-operators-turn.md) have mended the order.

## Test
`thieves/wrong_yes/unstored.rs`. The simulator now lets those messages carry a revocation that may have been declined.
In `the_operators_declined_revocation_is_remembered_…` the enrollment now comes from a peer played by hand, since an honest one hands the revocation back. It demands the same.

## What it cost
Up to 22 KiB ahead of other facts in each meeting, while the spare is full. A peer that has taken one offers it back, so their later meetings are not complete until the carrier has room.
A device that cannot read its store judges nobody, so any holder of the members' secret can hear those revocations.

## What is left
A peer that first learnt of the key in that meeting did not get the revocation: [bug 772](bug-772-an-enrollment-crosses-alone.md). Of a bare key there is nothing to send.
