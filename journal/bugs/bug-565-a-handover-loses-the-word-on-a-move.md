# Bug 565: a handover leaves behind the word that links a device's keys

Status: fixed

**Found by:** an independent check of the fix of [bug 514](bug-514-a-tablet-that-has-moved.md).

## How it showed

A tablet moved to an admin below the leaver, and was stolen before it heard. After the handover and the leaver's revocation, the root compacted. Revoking the old key then did not name the new one, and revoking the new key neither ended nor named the old one. The other key stayed trusted. With no compaction both worked.

## Cause

A handover copies the new key's enrollment, but not the sponsor's fact of kind 8. That is cut off with the leaver, so `compact` drops it, and no meeting brings it. `later_keys` then finds nothing.

## Fix

The sponsor's first word on a key is copied with that key's enrollment, by the successor and by each device that follows. A word that is longer than an honest one is not, since only a thief signs one. None is signed where the signer has one already, since only a sponsor's first is heard.

## Test

`test_the_new_key_after_a_handover…` and `test_the_old_key_after_a_handover…` in `test_handover_limits.py`.

## What it cost

One small fact for each key that has moved. The plan does not list it: it changes no verdict, and counts only with the old key's signature. A leaver's word that came after her enrollment was copied was [bug 715](bug-715-a-word-that-comes-after-the-accept.md).
