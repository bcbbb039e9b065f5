# Bug 634: `handover status` waits for a version that no successor copies

Status: fixed

**Found by:** an independent check of the fix of [bug 560](bug-560-a-removal-after-the-accept.md).

## How it showed

The leaver had signed the last version of all, and taken it out of force with a second list of that version. `handover status` was never complete, and said to accept again, which signed nothing. `revoke` still works. **That fix caused this:** before it, the handover was complete.

## Cause

`Trust::lacks_copy_of_latest` wants a copy of the leaver's highest roster, but a successor signs none above `highest_to_follow`.

## Fix

It asks for a copy of her highest roster up to that bound. If one above it is in force, the handover is still not complete, since revoking her then changes the team.

## Test

`test_a_last_version_that_the_leaver…` in `test_handover_gaps.py`.

## What it cost

Nothing.
