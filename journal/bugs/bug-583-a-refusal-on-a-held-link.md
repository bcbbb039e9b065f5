# Bug 583: a stranger's empty refusal ended agreements

Status: fixed

**Found by:** an independent check of the fixes of bugs 490 to 495, on real daemons.

## How it showed
A stranger asked a tablet for its chains on three links. Another meeting brought the revocation of one of its two sponsors. An empty `Refuse` on each link then made the tablet say `not_agreed`, each time after a new complete meeting.

## Cause
[Bug 490](bug-490-agreements-come-back-with-a-new-enrollment.md)'s fix counted any fall since the question, and ended later agreements too.

## Fix
Unless the device is shut out, the `Refuse` must carry a valid revocation on a chain that was live when the peer asked. It then ends only the agreements of meetings that had begun by that time, so more links gain a thief nothing.

## Test
`thieves/witnesses/refused.rs`: `a_refusal_without_a_valid_revocation_…` and `a_link_that_was_held_open_…`.

## What it cost
One more revocation is verified in a refused meeting.
