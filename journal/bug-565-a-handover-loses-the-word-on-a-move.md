# Bug 565: a handover leaves behind the word that links a device's keys

**Found by:** an independent check of the fix of [bug 514](bug-514-a-tablet-that-has-moved.md).

**Open.** No fix was tried.

## How it showed

A tablet moved to an admin below the leaver, and was stolen before it heard. After the handover and the leaver's revocation, the root compacted. Revoking the old key then did not name the new one, and revoking the new key neither ended nor named the old one. The other key stayed trusted. With no compaction both worked.

## Cause

A handover copies the new key's enrollment, but not the sponsor's fact of kind 8. That is cut off with the leaver, so `compact` drops it, and no meeting brings it. `later_keys` then finds nothing.

## Test

`test_the_new_key_after_a_handover…` and `test_the_old_key_after_a_handover…` in `test_handover_limits.py` are expected to fail.
