# Bug 110: one fault of the spare brought revoked keys back

Status: fixed

**Found by:** an independent check of the fixes of bugs 2 and 7.

## How it showed

A carrier handed twelve revocations to a daemon that was repairing its store. After one flipped bit in the spare, the daemon later said yes for one of those keys. After the loss of the file or of its first sector, it said yes for all twelve, and noticed nothing.

## Cause

What waits in the spare was in one place. A zeroed table of slots looks like an empty one. A damaged slot led only to a catching up, which witnesses that have not heard can give.

## Fix

On a second disk the file has a twin, which is written after it (`store/spare.rs`). A start takes all that either holds, since either may be the old one, and writes both again.
A slot that is damaged in both leaves a mark on the whole network. One that is damaged in one file and free in the other is a torn write, and still leads to a catching up.

## Test

`processes/test_spare.py::DamageToTheSpare`, with real daemons, and `thieves/spare_damage.rs`, for slots, bare keys and the mark. They were seen to fail without the fix, but for `nor_does_one_from_an_earlier_full_disk`, which had a mistake of its own then.

### Tests that were replaced

`thieves/spare.rs::a_damaged_slot_counts_as_a_loss` damaged one file, which now costs nothing. It damages both and asserts the same, and also that witnesses who have not heard bring no yes. An independent check found it as strict for two damaged files. But damage to the only file had lost its test, and is now `so_does_one_in_the_only_file`.

## What it cost

530 KB more of disk, and one more sync for each change to the spare.

**Left:** the loss of both files is that of [every copy](bug-69-what-was-ever-held.md). There is no twin without a second disk, nor while that has never had room for one.

## The independent check

Broken by two faults in a row, and mended: [a twin that stayed behind](bug-168-a-twin-that-stayed-behind.md).
