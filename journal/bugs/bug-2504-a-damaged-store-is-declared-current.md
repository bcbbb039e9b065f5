# Bug 2504: `declare-current` makes a witness of a store that has noticed a loss

**Found by** an independent review of the known bugs. **Open.**

## How it showed

The end of a log is lost, and the store is repaired. `declare-current` then confirms it, without the roster that lay there.

## Cause

The manifest has one state, "not caught up", for a loss and for a folder that was only moved.

## Why it is open

No fix was built. The mark of [bug 2503](bug-2503-a-widened-store-is-declared-current.md) could record a loss too. But the operator's word is the only cure where no confirmed device is left, so one bad sector on a lone founder would then end its network. The refusal needs another cure first.

## Test

`test_not_after_a_loss_that_the_store_has_noticed` in `test_lacking_facts.py` is expected to fail.
