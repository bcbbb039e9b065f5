# Bug 165: half of a release was passed on as all

Status: fixed

**Found by:** an independent check of the fix of bug 57.

## How it showed

A daemon had acknowledged 3,000 pending enrollments, and then their admin's. A flush failed while it put them in force. It answered nothing itself, but a peer had a complete meeting with it, and on its word denied about a quarter of those keys.
Its export lacked 860 of them. On a full disk its status failed too. On the library, its snapshot was signed for half of them, and so caught nobody up.

## Cause

Only questions waited for the end of a release. The fix of bug 57 made that state possible, and a full or failing disk makes it last.

## Fix

An export and a snapshot first finish the release, or fail with the disk's error. In a meeting that begins during one, the device says that it is no witness for anything. It does not wait, since revocations must still cross.
The status says `no_room` if the disk is too full for the rest.

## Test

`processes/nothing_lost/test_releasing.py`, with real daemons and a control, and `so_does_a_snapshot` in `library/store/faults/lost_sponsors.rs`. Those for the meeting, the export, the status and the snapshot were seen to fail without the fix.

An independent check reran those, and had a meeting itself bring the admin's enrollment to real daemons, with and without a failing flush. That meeting was called partial, and neither side denied a key. It found no test replaced or loosened by the fixes of bugs 165 to 168.

## What it cost

A device is no witness during a long release, nor after one has stalled, until it has room. Meanwhile it cannot export either.

**Left:** such a meeting is still reported as complete, though not as witnessed. Browsing and the feeds show each commit as it comes.
