# Bug 297: an answer lapses when the peer's disk is full (open)

**Found by:** an independent check, in simulator seed 351001913, one of 8,000.

## How it showed

`Lapse`: a device said yes while a meeting was open, heard that its peer's disk had declined a fact, and then refused the same question as `not_agreed`.

## Cause

Not traced. The judge knows only of a witness that takes back a subtree, so it may be the one that is wrong. No answer was wrong.

## Fix

None was tried.

## Test

`an_answer_outlasts_the_peers_full_disk` in the simulator's `seeds.rs` is expected to fail.
