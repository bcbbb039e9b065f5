# Bug 3422: `declare-current` still confirms some stores that have lost a roster

Status: fixed. Its rest was bug 4350.

**Found by** [an independent check](../checks/gaps-check.md) of the fixes of [bug 2504](bug-2504-a-damaged-store-is-declared-current.md) and bug 111, of which it is the rest. **Partly fixed.**

## How it shows

The operator wrongly says that the folder was only moved. The store then becomes a witness without that roster in two cases:

- Release 0.2.0 noticed the loss, or has written the manifest since.
- An old copy of `store/` was put back, and lacks no revocation.

## Cause

The mark of a loss is a last field of the manifest, which 0.2.0 neither writes nor keeps. And the second copy has only revocations, so an old store that lacks none looks like one that was moved.

## Fix

A manifest that has lost its past, and lacks that field, counts as a loss. And [the second folder now knows how long the log was](bug-85-an-old-head-hid-a-loss.md#a-copy-in-the-second-folder), so an old store shows as one.

Both tests in `test_declared_with_a_loss.py` are unmarked. CI has no program of 0.2.0, so the first takes that field off by hand.

**Cost:** whoever moved a folder under an earlier release, and has not caught up since, needs `--handed-in-again` too.
If both folders are put back, their files are those of a device that was moved at that time, and the operator's word is all there is.

An independent check agrees with that last sentence. But [some old stores still pass](bug-4350-an-old-store-is-still-declared-current.md) beside a second folder that was left alone.
