# Bug 5: a repair left an enrollment with one copy

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A bit flipped in a member's enrollment, the repair ran, a peer brought the enrollment back, and the audit was clean. One more flipped bit then destroyed 50 of 50 rosters (scene `flip-after-repair`).

## Cause

The rosters went on referring to the card of the damaged record. The enrollment that came back had a new record, which was of no use to them.

## Fix

One flipped bit is now [corrected](bug-06-one-flipped-bit.md), so both copies are back. After wider damage, the repair writes a lost card back from [its spare](bug-04-collateral-damage.md).
And it gives a spare in the new index to every card that has outlived its own record and is still referred to (`spare_stranded_summaries` in `store/repair.rs`).

## Test

`library/store/faults/only_copies.rs::a_repair_leaves_two_copies_of_what_others_refer_to` damages the fact, the card and the card again, with a repair after each, by one bit and by two, and also loses the index in between. It fails without either half of the fix.
The scene `flip-after-repair` lost 50 facts with the old program, and none with the new.

## What it cost

A repair reads each packed record once more, to see which cards it refers to.

## The independent check

The test fails without the spares, and without those for stranded cards. Nothing else was found than what [bug 4](bug-04-collateral-damage.md#the-independent-check) says.
