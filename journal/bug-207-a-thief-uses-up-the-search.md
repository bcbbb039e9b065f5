# Bug 207: a thief can use up the search for remnants

**Open.**

**Found by:** an independent check of the fix of bug 4.

## How it showed

A daemon lost one sector of its log, with twelve enrollments, together with its index and its card files. It held the roster of an honest admin that listed two of those keys. That roster is [rebuilt](bug-04-collateral-damage.md#remnants) once the enrollments are back, and was within a second.
It was not if the stolen admin of another team had done either of these:

- It enrolled 300 devices, which came between the repair and the lost enrollments. As many honest enrollments would do the same.
- It enrolled 100, and had earlier signed 20 rosters that each listed five of the lost keys. With 100 and no rosters, the honest one came back.

With 64 members in each of the thief's rosters, the searches took 7 s of the processor. Rosters of 1,005 members used up nothing.

## Cause

All signers share the search's 256 enrollments and its million tries, in the order of the log (`store/log/remnants.rs`).

## Fix

None was tried. Both would have to be shared down the tree, and a lost signer's place in it is not known. The facts are lost only as they were before that search existed, and a peer that holds them brings them back.

## Test

The two `a_thief_cannot_use_up_the_search_…` in `library/store/faults/only_copies.rs` are expected to fail, and have a control.
