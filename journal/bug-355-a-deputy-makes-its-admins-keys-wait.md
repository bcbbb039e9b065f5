# Bug 355: a stolen deputy makes its admin's new keys wait

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

**Open.**

## How it showed

Only in the library. A deputy filled its team on two devices. One of them held seven of its revoked puppets, and one key that the admin had revoked. They met. After the deputy was revoked and they had met three more times, the other device still refused about the admin's next key, and would for one period.

## Cause

Two full devices swap eight revoked keys. The receiver then awaits more below the sponsor of each, since it cannot tell the admin's only one from the first of fifty.

## Why it is not fixed

To await only below the busiest sponsor, as [for 257](bug-350-some-of-the-sample-fitted.md), would end this refusal. But among eight the admin need not have had its turns, so the thief could hide the admin's revocations behind its own, and get a yes. That is worse, and so is undoing the fix of bug 3.
A sound fix would have the sender say below which sponsors it has held keys back, and let that only narrow the wait. That changes the wire, and was not tried.

## Test

`a_revoked_deputy_leaves_no_wait_…` in `meetings/no_room/unnamed.rs` is expected to fail.
