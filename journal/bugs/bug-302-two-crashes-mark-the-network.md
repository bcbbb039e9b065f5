# Bug 302: two crashes in a row marked the whole network

Status: fixed

**Found by:** an independent check of the fixes of bugs 208 and 240, which had caused it.

## How it showed

A device with a full disk and a spare of four slots was killed, or lost its power, at random writes of six runs in a row. In 12 of 1,000 such histories it then answered nothing until the operator's word, although no disk was damaged. That was shown on the library.

## Cause

- A write of bare keys was cut short before their head. No start read them, so no stamp counted them. They turned up behind the next head, and if the twin was behind then, neither file matched the stamp (five histories).
- A start wrote each entry again in place, with other payers, since it did not know the subtree yet. A power loss could tear that slot, or leave it unlike the stamp, while the twin's was still torn from the last one (seven).

## Fix

A start reads the small slots without their head too, unless both files have the same closed stamp. And it writes an entry with the payers that it has read, so the bytes do not change.

## Test

`thieves/spare_crashes.rs`, which fails for ten of its seeds without the fix. It also asks that no key gets a yes whose revocation had reached the spare. With the fix 8,000 seeds left no mark, and the 3,000 of them that were asked gave no such yes.

## What it cost

A start after a torn write reads 660 KB more.

## The independent check

The wider read caused [bug 380](bug-380-a-bad-sector-that-holds-nothing.md). On the library, 300 histories of five runs with power losses and 20 keys left no mark and no wrong yes.
With 60 keys, enough to mark their team, 18 of 300 ended with a mark on the whole network, and none with a wrong yes. By reading, a torn slot makes the device catch up again, and that widens a mark which is there anyway. The cure is the same.
