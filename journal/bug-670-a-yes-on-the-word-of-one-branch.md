# Bug 670: a device trusts a key on the word of that branch alone

**Found by:** the simulator, in seed 61002456, one of 5,000 fresh ones at `2eec464e`. It fails at `5213a367` too.

## How it showed

`CatchingUp`: a device trusted a key for which, by the judge, only that key's own branch had vouched. If the judge is right, that key's thief could get a yes.

## Cause

Not traced, so it may be the judge that is wrong.

## Fix

None was tried, for lack of time.

## Test

`no_yes_rests_on_one_branch_alone` in the simulator's `seeds.rs` is expected to fail.
