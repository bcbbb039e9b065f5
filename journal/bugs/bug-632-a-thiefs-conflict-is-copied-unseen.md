# Bug 632: `handover accept --yes` copies a thief's conflict, which puts a wider roster in force

Status: fixed

**Found by:** an independent check of the fix of [bug 564](bug-564-a-thiefs-low-version-passes-unseen.md).

## How it showed

Another admin removed a member in version 2. The leaver's thief signed an empty version 2. `handover accept --yes` copied that, so version 1 stayed in force after the leaver's revocation, and the member was allowed. The thief can also choose the member: one accept copies its version 1, and a second one the conflict above it. The conflicts are flagged. Both happened before the fix too.

## Cause

`Device::describe_takeover` asks only whether each roster that is yet to be copied adds a key. An empty one adds none, though it decides which is in force.

## Fix

A team is also among the `widened` if a roster that is yet to be copied is in conflict, so `--yes` refuses, and the question points it out. A settled conflict counts too, since it decides what is in force after a later one.

## Test

`test_an_empty_list_in_conflict…` and `test_a_low_version_and_its_conflict…` in `test_handover_gaps.py`.

## What it cost

After an honest conflict of the leaver's, however old, a person must read the plan and accept, or a program must use the API.
