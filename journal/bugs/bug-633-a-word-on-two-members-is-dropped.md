# Bug 633: a handover flags a member who was put back knowingly

Status: fixed

**Found by:** an independent check of the fix of [bug 568](bug-568-a-thiefs-word-is-copied-unseen.md).

## How it showed

The leaver put two members back in one edit. One was removed again, and a slip of hers undid that, so it was flagged. After the handover both were, though the successor had never edited the team. No verdict changed. **That fix caused this:** before it, only the one was flagged.

## Cause

`FactsToCopy::drop_stray_readmissions` leaves out the whole word if any of its keys is flagged.

## Fix

The word is copied without the flagged keys.

## Test

`test_two_members_put_back_at_once` in `test_handover_gaps.py`.
