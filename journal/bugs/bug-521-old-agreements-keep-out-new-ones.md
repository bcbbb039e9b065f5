# Bug 521: after 64 complete meetings, a cut one counts for nothing

Status: fixed

**Found by:** a tester of the core, with real daemons. `d65c0dc` has it too.

## How it showed

A depot had complete meetings with 70 tablets, and was then alone for a period. Its next meetings were partial, beside a busy admin's backlog. Each was reported as witnessed, and yet the depot refused even about its own key.

## Cause

Of 64 agreements, one that is not whole went before any whole one, even an expired one. So the newest was evicted as it was recorded.

## Fix

In the busiest branch only the best agreement that still counts is spared, and the oldest of the others goes. While over half of all have expired, one of those goes. They are not all dropped, since an old agreement can be a second word, and a thief must not be able to push those out.

An independent check found that the first fix still evicted a partial agreement at once, beside its own witness's whole one. So a branch may now always have two.

## Cost

Up to 32 expired agreements stay beside a crowd of new witnesses. An older whole agreement can now give way to a partial one, if its branch has a later whole one.

## Test

`a_cut_meeting_counts_however_many_complete_ones_…` in `meetings/witnesses/answers.rs` fails without the fix. `device/agreements.rs` has three more.
