# Bug 3422: `declare-current` still confirms some stores that have lost a roster

**Found by** [an independent check](../gaps-check.md) of the fixes of [bug 2504](bug-2504-a-damaged-store-is-declared-current.md) and bug 111, of which it is the rest. **Open.**

## How it shows

The operator wrongly says that the folder was only moved. The store then becomes a witness without that roster in two cases:

- Release 0.2.0 noticed the loss, or has written the manifest since.
- An old copy of `store/` was put back, and lacks no revocation.

## Cause

The mark of a loss is a last field of the manifest, which 0.2.0 neither writes nor keeps. And the second copy has only revocations, so an old store that lacks none looks like one that was moved.

## Why it is open

No fix was built. For the first case, a manifest that has not caught up and lacks that field could count as a loss. Whoever moved a folder under 0.2.0 would then need `--handed-in-again` too. For the second, the second copy would have to note how far the log had got after each roster.

## Test

Two in `test_declared_with_a_loss.py` are marked. CI has no program of 0.2.0, so the first takes that field off by hand. The real 0.2.0 gave the same result.
