# Bug 209: a sector of the spare that cannot be read stops all answers

**Open.**

**Found by:** an independent check of the fix of bug 110, by reading. A check of the fix of bug 168 staged it.

## How it showed

With the reads of either file of the spare failing, `meetsync check` failed with the disk's error, which names the file. The other file was sound, and nothing waited in either.

## Cause

The spare counts as read only once both files are (`store/spare.rs`), and every answer waits for that.

## Fix

None was tried. The file that cannot be read may be the only one with a revocation, and its failure may pass, so going on without it could turn a refusal into a wrong yes.
To recover, stop the device and remove the file that the error names. The next start makes it again from the other.

## Test

The two `a_bad_sector_of_the_spare…` in `thieves/spare.rs` are expected to fail. Their control removes the file.
