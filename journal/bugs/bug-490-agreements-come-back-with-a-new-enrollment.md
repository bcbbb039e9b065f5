# Bug 490: agreements from before a refusal came back with a new enrollment

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
A carrier of 13 revocations refused a cut-off tablet, which then said `excluded`. A second admin enrolled it, and with no meeting it said yes for 7 of those keys, on the carrier's earlier word.

## Cause
[Bug 19](bug-19-a-cut-off-device-says-yes.md)'s fix only hid the agreements while the device was shut out.

## Fix
A refusal that the facts bear out ends every agreement, as if it had expired (`Device::note_refusal`). They bear it out if the device is shut out, or if a chain has fallen that was live when the peer first asked or spoke about it ([bug 583](bug-583-a-refusal-on-a-held-link.md) has narrowed that).
A refusal alone ends nothing, not even the refuser's own agreement: any thief can refuse, and the other witnesses' agreements would still give the same yes.

## Test
`thieves/witnesses/refused.rs`: `a_new_enrollment_does_not_bring_back_…`, and `a_thiefs_refusal_…` for the other side. The simulator's `Lapse` and the checker (`may_be_ended_by_refusal`) now allow that. `checker/tests/test_refused.py` has both sides of the checker's rule.

## What it cost
Such a device says `not_agreed` until its next meeting. A thief that is the first to bring a device the revocation of one of its sponsors can cause that too, once for each such key.
A later meeting with a witness that has not heard still gives the yes, as after [a cut meeting](bug-78-a-cut-meeting.md).
