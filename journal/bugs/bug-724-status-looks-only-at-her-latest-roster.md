# Bug 724: `handover status` looks only at the latest roster of an admin below the leaver

Status: fixed

**Found by:** an independent check of the fix of [bug 631](bug-631-status-does-not-wait-for-an-admin-below.md).

## How it showed

An admin below the leaver removed a member in version 2. She heard of her new chain by a bundle while stale, and signed version 3 all the same. `handover status` said that revoking the leaver cost nothing. Another version 3 came, so version 1 was in force, and the member was allowed.

## Cause

A new roster is signed under all chains at once, but a stale device copies no earlier ones. Only her latest was looked at.

## Fix

It waits for a copy of each of her live rosters (`Trust::yet_to_copy_rosters`). A device copies its own without a bound, so that ends.

## Test

`test_she_hears_by_a_bundle_and_signs_while_stale` in `test_handover_gaps.py`. It failed before.

## What it cost

It reads the index entries of all their rosters; not measured. An admin whose release copies only current rosters must be upgraded, or revoked, before the handover is complete. `handover status` names the upgrade.
