# Bug 569: a handover flags a conflict that the successor had settled

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** No fix was tried.

## How it showed

The leaver's last roster was in conflict with one of the successor's, who settled that with a higher version. After the handover `status` flagged it again. No verdict changed. That happened before the fix too.

## Cause

The leaver's roster is copied, since [bug 561](bug-561-the-successors-list-wins-an-old-conflict.md) also if it is not her latest. So one key has signed both lists, and its own higher version does not settle that.

## Test

`test_a_conflict_with_the_leaver…` in `test_handover_limits.py` and `a_settled_conflict_with_the_successor…` in `handover_history.rs` are expected to fail.
