# Bug 720: a rescue puts a removed member back, unless he is the first to be rescued

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

Version 1 listed two members. Their admin removed one in version 2, and was revoked. The other's rescue signed version 3, which is version 1 with her new key. The removed member's rescue then gave him his place, with no word of the removal.

## Cause

If the roster in force listed the old key, `was_dropped` read no lower version. A rescue's roster skips the cut-off versions, so it lies above a removal that it never built on.

## Fix

For a key that is no longer trusted, every version is read. So no later roster clears a removal, and the order of the rescues does not matter.

## Test

`test_rescue_order.py`. `test_after_a_teammate` failed before.

## What it cost

A member who was dropped and added again, or added in a version that was in conflict, needs `--team`, also if the roster in force lists him. [Bug 29](bug-29-a-rescue-changes-the-team.md) had that cost only where it did not.

`test_two_admins_added_members_at_once` shows that, and is expected to fail. The fix was kept, since the old bug was a wrong yes.

## Since then

[Edits are now recorded](../decisions/roster-edits.md), so a rescue need not guess.
