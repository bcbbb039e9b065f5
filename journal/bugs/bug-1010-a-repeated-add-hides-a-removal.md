# Bug 1010: a repeated `roster add` hid another admin's removal

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes.

## How it showed

One admin removed a member. Another, out of range, ran one `roster add` twice, which named that member too. Her list won, the member was allowed, and nothing was flagged.

## Cause

Every key that a command named was recorded as added, so that a flag could be cleared with the list unchanged. But she had seen no flag, and had decided nothing.

## Fix

A key whose place does not change is recorded only if it is flagged on the signer's device, or the team is in conflict there.

## Test

`test_by_a_repeated_command` in `test_nothing_unseen.py`.
