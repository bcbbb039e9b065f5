# Bug 411: a merged wait ends while a tablet below it is full

**Found by:** an independent check of the fixes of bugs 350 to 354.

**Open.** No fix was tried.

## How it showed

Only in the library; it was not tried on real daemons. A full team dropped a revocation below each of 70 tablets, and got a raise. Then another tablet filled up, and 20 more were dropped. A day later that tablet got a raise too, and all 20 keys got a yes at once. With 10 tablets in place of 70 none did.

## Cause

Over 64 notes are merged into one for the admin, which then stands for every sponsor below. Its time runs as soon as the admin has room. This is what the fix of bug 353 left.

## Test

`a_merged_wait_lasts_…` in `meetings/no_room/unnamed.rs` is expected to fail.
