# Bug 138: `declare-current` made a witness of a store that had just been wiped

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

In a network that had had a revocation, a wiped tablet could be declared current before it had met anybody. The guide says that an empty store refuses.

## Cause

A store counted as empty if it held no more than its own chain, but a start also puts back the revocations of the second copy.

## Fix

Revocations are left out of that count.

## Test

`WipedAndDeclared` in `processes/nothing_unasked/test_guards.py`. It fails without the fix, and its control passes.

## What it cost

Nothing.

## The independent check

With real processes it held for a revocation in another branch, two of one key, one below a revoked admin, and a device that had moved.
