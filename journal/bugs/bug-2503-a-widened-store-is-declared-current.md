# Bug 2503: `declare-current` made a widened store a witness for scopes that it had never seen

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

## How it showed

A phone that had once been wiped, or had taken a new key, was widened and declared current. It was then confirmed. The manual only warned against that.

## Cause

A widened store looked like one whose folder had been moved: both have facts, and have not caught up.

## Fix

The write that widens the manifest also sets its doubted keys to the empty list, which means nothing else. Catching up overwrites that, and until then `declare_current` refuses. The layout stays, and 0.2.0 ignores those keys in a store that has not caught up.

## Test

`test_not_after_a_widening_until_it_has_caught_up` in `test_lacking_facts.py`.

## What it cost

A widened device must meet one that keeps as much. A store that 0.2.0 has widened has no such mark.
