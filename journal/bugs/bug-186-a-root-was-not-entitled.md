# Bug 186: a root was told that it may not revoke a key

Status: fixed

**Found by:** an independent tester.

## How it showed

Under load, a root's `POST /v1/revocations` sometimes gave `not_entitled`. It does every time if the root holds the key's revocation but no enrollment of it, which that load can bring about.

## Cause

With no enrollment there is no plan, and the error was `unknown_key` only for a key that is not revoked.

## Fix

It is `unknown_key` whenever no enrollment is held. That error says so, and names the cure.

## Test

`test_a_root_that_holds_a_revocation_but_no_enrollment_is_not_called_unentitled` in `processes/honest_refusals/test_true_reasons.py`. It fails without the fix.

## What it cost

Nothing.

## The independent check

By reading, and by running its test. It found nothing.
