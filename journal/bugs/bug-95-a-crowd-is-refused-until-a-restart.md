# Bug 95: after a crowd of declined revocations, refusals lasted until a restart

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

Past 256 declined revocations, a whole subtree got no yes until a restart, even with room again and with every revocation stored. After a compaction nothing got a yes.

## Cause

The crowd was merged into one subtree in memory, and nothing ever took that away.

## Fix

The answers now follow the spare alone, which [keeps the keys](bug-02-declined-revocations-wait-in-the-spare.md#beyond-the-slots) of those that it drops. Only those keys are refused, each until its revocation is stored. A compaction changes nothing.
Ending the refusal once a meeting has agreed on the subtree was rejected, since that witness may not have heard.

## Test

`a_crowd_stops_no_other_answer_and_its_refusals_end_when_it_comes_again` in `thieves/spare_overflow.rs`. None was replaced.

## What it cost

See [what a crowd costs](bug-02-declined-revocations-wait-in-the-spare.md#what-a-crowd-costs). A device is still no witness for anything while the keys in the spare's slots have over 512 enrollments. That is a refusal, and ends when there is room.

An independent check found no fault in that. The cure of a mark was unsafe: [bug 111](bug-111-one-word-for-two-things.md).
