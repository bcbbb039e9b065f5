# Bug 2556: a widened store that has lost its manifest can be declared current

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.**

## How it showed

A phone was widened, and its manifest was deleted. `declare-current` then confirmed it.

## Cause

The mark of [bug 2503](bug-2503-a-widened-store-is-declared-current.md) is only in the manifest.

## Fix

A lost manifest is [a noticed loss](bug-2504-a-damaged-store-is-declared-current.md).

## Test

`test_not_after_a_widening_and_the_loss_of_its_manifest` in `test_lacking_facts.py` is unmarked.
