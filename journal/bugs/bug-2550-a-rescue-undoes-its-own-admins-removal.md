# Bug 2550: a rescue put back a revoked tablet that its own fallen admin had dropped

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.**

## How it showed

A team's admin revoked and dropped a tablet, and was then revoked. A coordinator who got only the revocations ran `enroll --yes --even-if-revoked`, which signed a roster with the new key. So did a root that had compacted, and then imported the tablet's export.

## Cause

The fix of [bug 2014](bug-2014-compact-hides-a-removal.md) took the key's enrollment as proof that the later facts of those above it are held too.

## Fix

For a revoked key, the fallen admins above it count as well. For one that is only cut off they still do not, so a removal that never came does not stop its rescue.

## Test

`test_a_rescue_does_not_undo_a_removal_by_the_keys_own_fallen_admin` in `test_lacking_facts.py`.

## What it cost

The rescue of a revoked key whose admin has fallen needs `--team`.
