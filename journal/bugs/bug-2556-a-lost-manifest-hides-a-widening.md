# Bug 2556: a widened store that has lost its manifest can be declared current

**Found by** an independent check of the tools' fixes. **Open.**

## How it showed

A phone was widened, and its manifest was deleted. `declare-current` then confirmed it.

## Cause

The mark of [bug 2503](bug-2503-a-widened-store-is-declared-current.md) is only in the manifest.

## Why it is open

No fix was built. One for [bug 2504](bug-2504-a-damaged-store-is-declared-current.md) would end this too.

## Test

`test_not_after_a_widening_and_the_loss_of_its_manifest` in `test_lacking_facts.py` is expected to fail.
