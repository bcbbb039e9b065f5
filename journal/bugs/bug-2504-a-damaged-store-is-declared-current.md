# Bug 2504: `declare-current` makes a witness of a store that has noticed a loss

Status: fixed

**Found by** an independent review of the known bugs. **Fixed.**

## How it showed

The end of a log is lost, and the store is repaired. `declare-current` then confirms it, without the roster that lay there.

## Cause

The manifest has one state, "not caught up", for a loss and for a folder that was only moved.

## Fix

The manifest notes a loss: one that a repair has found, a lost manifest, or a revocation that only the second copy or the home had. `declare_current` refuses until the store has caught up. It is an optional last field, which 0.2.0 skips.

A lone founder has nobody to catch up from. Its operator first declares that what was lost has been handed in again, which is the word that already exists for a known loss.

## Test

`test_not_after_a_loss_that_the_store_has_noticed` in `test_lacking_facts.py` is unmarked. Beside it are the lone founder's cure, and a flipped bit that needs none. Two tests of `frozen/conversion.rs` declared a damaged store current on their way, and now give both words.

## What it cost

One more command for such an operator. A loss that 0.2.0 noticed has no mark.
