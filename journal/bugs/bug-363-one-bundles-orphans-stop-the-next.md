# Bug 363: one bundle's orphans stopped the import of the next

Status: fixed

**Found by:** an independent check of the fix of [bug 294](bug-294-a-thiefs-orphans-stop-an-import.md).

## How it showed

After a thief had revoked 1,001 puppets, `import monday tuesday` of a root's two bundles exited with 2, and left out a revocation of the second. One command for each passed.
And a bundle that was cut short said that all before the cut was kept, though the revocations that had waited were not.

## Cause

The first 1,000 revocations of unknown keys still counted against the next bundle, after a trusted member had signed for them.

## Fix

They no longer count then. The message for a short bundle says how many are not kept.

## Test

`test_one_bundles_orphans_…` in `test_bundles.py` failed before, and `test_one_that_is_cut_short_…` has the message.

## What it cost

One more question to the store after such a bundle.

## An independent check

Both tests pass with a release build. An unsigned bundle with 1,100 orphans still asks in one command with a signed one, before it or after it. After it, it asks although the device holds them all by then.
