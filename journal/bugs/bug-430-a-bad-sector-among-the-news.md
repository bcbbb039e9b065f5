# Bug 430: a bad sector under an everyday fact cuts every meeting with an inquiry

Status: fixed

**Found by:** an independent check of the fix of [bug 390](bug-390-dead-keys-are-listed-in-every-meeting.md), which caused it.

## How it showed

Two real daemons held 12,000 dead keys, most of them revoked, and each had 700 other orphans. After some complete meetings, one took 600 honest enrollments, and a sector under those became unreadable.
Every further meeting was cut with an error that named the file. Answers went on, and a new orphan that was named still crossed. Without the bad sector all were complete, and so they were beside it after a restart.

## Cause

`DeadKeys::still_hold` reads every record since the list was last checked, and a failed read fails the inquiry. That point then never moves on. To make the list anew needs none of those records.

## Fix

A failed read there now only means that the list is made anew. That costs one listing. The check that found the bug proposed this line.

## Test

`nor_does_keeping_the_list_of_dead_keys` in `thieves/revocations_cross/carried/inquiries.rs` failed before, and has lost its mark. Its control restarts the device.

An independent check read the change and found no fault: after an error the old list is never used, and an error in making the new one is still reported.
It ran the case with two daemons once, on a debug build with the fix. All three meetings beside the bad sector were complete, and the late revocation crossed. It tried no new attack.
