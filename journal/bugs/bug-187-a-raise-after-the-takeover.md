# Bug 187: `handover status` said that revoking costs nothing, though a raised allowance would fall

Status: fixed

**Found by:** an independent tester.

## How it showed

A leaver raised an admin's allowance after the successor had accepted. The status still called the handover complete. The raise holds only under the leaver's chain, so it would have fallen with that.

## Cause

The status compared roles, scopes and rosters, but no allowances.

## Fix

A key whose allowance no surviving chain gives it is listed as yet to be accepted, or its sponsor as yet to sign again. The handover is complete only when both lists are empty. `handover accept` already copied the raise.

## Test

`RaisedDuringAHandover` in `processes/honest_refusals/test_true_reasons.py`. It fails without the fix, and its control passes.

## What it cost

The preview of `revoke` still does not mention allowances.

## The independent check

Real daemons: two raises in turn, one of 1 MB, one below what the successor had given, one further down, and one of a key with an ordinary second sponsor. The status was right each time, and each cure completed the handover.
