# Bug 355: a stolen deputy makes its admin's new keys wait

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

Only in the library. A deputy filled its team on two devices. One of them held seven of its revoked puppets, and one key that the admin had revoked. They met. After the deputy was revoked and they had met three more times, the other device still refused about the admin's next key, and would for one period.

## Cause

Two full devices swap eight revoked keys. The receiver then awaits more below the sponsor of each, since it cannot tell the admin's only one from the first of fifty.

## Fix

By [the account](bug-412-more-than-eight-sponsors.md#fix) the carrier names the admin's revoked keys, and only those can wait. A deputy that lies in a meeting of its own can still cause this refusal: [bug 440](bug-440-a-false-account.md).

## Test

`a_revoked_deputy_leaves_no_wait_…` in `meetings/same_facts/no_room/unnamed.rs`, which was an expected failure, and is otherwise unchanged.
