# Bug 209: a sector of the spare that cannot be read stops all answers

Status: fixed

**Found by:** an independent check of the fix of bug 110, by reading. A check of the fix of bug 168 staged it.

## How it showed

With the reads of either file of the spare failing, `meetsync check` failed with the disk's error, which names the file. The other file was sound, and nothing waited in either.

## Cause

The spare counts as read only once both files are (`store/spare.rs`), and every answer waits for that.

## Fix

The file that cannot be read may be the only one with a revocation, and its failure may pass. So a start goes on without it only if that is shown to cost nothing: its [stamp](bug-208-a-twin-hides-damage.md#fix) can be read, which is kept in two sectors, and the other file matches the latest stamp.
It is then filled with zeros in place, which makes a disk replace the sector, and is written again from the other.

## Test

The two `a_bad_sector_of_the_spare…` in `thieves/spare.rs` were the expected failures, and are unchanged. `thieves/spare_stamps.rs` has bad sectors while a revocation waits, and shows that the device still waits for one that has the only copy.

## What it cost

Nothing beyond the stamps.

**Left:** it still answers nothing, with an error that names the file, if no part of that file can be read, or after a second fault: the other file is behind or damaged, or the last write was cut short. With no second disk there is no other file.
Nothing then shows that the file has no revocation of its own. To recover, stop the device, remove the file, and hand in again what the disk may have declined.

## The independent check

The real program was started twice with passing errors in the reads of either file or both, in 18 patterns, while six revocations waited. None was lost, and no mark was left.
By reading, a failure that only passes has a good file cleared too, but only while the other matches the latest stamp, and the same start writes it again. Until then there is one copy.
A first file that takes no write [kept its twin empty](bug-304-a-failing-file-kept-its-twin-empty.md), which is mended.
