# Bug 564: `handover accept --yes` copies a thief's roster of a low version

Status: fixed

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

## How it showed

The leaver's thief put each of another admin's versions in conflict, with empty lists, and signed a lower version that listed a key of its choice. `handover accept --yes` copied all of that, and the key was still allowed after the leaver's revocation. It should refuse a roster that lists a key which another admin's last one lacks, and did with a higher version. That happened before the fix too. The test leaves version 1 free for the thief.

## Cause

`Trust::adds_to_anothers_roster` passes over an admin whose last version is higher, even if that is in conflict and the lower one is in force.

## Fix

Another admin is passed over only if one of her last eight rosters is higher and not in conflict. Otherwise the team is among the `widened`, and `--yes` refuses. Since [bug 718](bug-718-a-low-version-waits-for-a-conflict.md), a higher version is not enough either.

## Test

`test_a_low_version_beneath…` in `test_handover_limits.py`.

## What it cost

After an honest conflict, `--yes` can refuse over an earlier roster of the leaver's. A person then reads the plan and accepts.
