# Bug 157: a guardian who knew neither the asker nor the ward was told nothing

Status: fixed

**Found by:** an independent check of the fix of [bug 137](bug-137-a-cut-off-asker-is-unknown.md).

## How it showed

A guardian had taken an admin's revocation from a bundle, and lacked the latest enrollments. It cosigned the petition of a device that had fallen with that admin, with no `--even-if`.

## Cause

The doubt was raised once for each enrollment of the ward, and the guardian held none.

## Fix

Once a device knows of any revocation, every unknown asker needs `--even-if unknown`.

## Test

`test_where_the_ward_is_unknown_too` in `processes/nothing_unasked/test_guards.py`, which failed before. The fuzzer's copy of the rule, in `check_petition`, follows it and that of bug 137, and still compares exactly.

## What it cost

Such a guardian needs that option, or a meeting first.

## The independent check

Real programs: an unknown guardian's petition needed no option while nothing was revoked, needed it afterwards, and needed none after a meeting.

`check_petition` was read. It compares both ways, and now demands more refusals, so it is as strict. But its fixture holds revocations, so the fuzzer never reaches the exception for unknown askers.
