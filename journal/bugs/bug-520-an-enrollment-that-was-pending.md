# Bug 520: a complete meeting leaves a refusal about an enrollment that was pending

Status: fixed

**Found by:** a tester of the core, with real daemons.

## How it showed

A depot held a tablet's enrollment as pending. A complete meeting brought the enrollment of its admin. The depot then refused about the tablet, as `enrolled_since`, until one more meeting. That breaks D23, and `d65c0dc` answered.

## Cause

Since [bug 14](bug-14-late-enrollments.md) an agreement speaks only for what the meeting has shown: what was accepted at its start, and what the peer sent. A pending fact is neither.

## Fix

Such an enrollment is sent out of turn, and a peer that holds its revocation replies ahead of its acknowledgement. So it counts as shown once that acknowledgement has come, and all that came with it is stored.

It costs nothing on the link.

The first fix did not count it if any fact failed during that round trip, and an independent check's random load still met the refusal. That caution was needless, since the enrollment and the reply both go unpacked, and it is gone.

## Test

`an_enrollment_that_was_pending_is_answered_for_…` in `thieves/witnesses/late_enrollment.rs` fails without the fix. The test after it asks after every byte of a meeting whose witness holds the revocation.
