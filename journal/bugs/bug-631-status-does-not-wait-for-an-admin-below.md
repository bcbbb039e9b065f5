# Bug 631: `handover status` does not wait for the earlier rosters of an admin below the leaver

Status: fixed

**Found by:** an independent check of the fix of [bug 560](bug-560-a-removal-after-the-accept.md).

## How it showed

An admin below the leaver had removed a member in version 2, and the successor had made version 3 of that. She consented, and then met nobody. After the accept, `handover status` said that revoking the leaver cost nothing. Then another version 3 came, so version 1 was in force, and the member was allowed. With her copies signed first, it was denied. That happened before the fix too.

## Cause

The check for a last roster without a copy covers only the leaver's own chains. An admin below is waited for only if she has enrolled a key, or her roster is in force.

## Fix

`handover status` also waits for each admin below the leaver who outlives her, until her highest roster of each team has a copy under a chain of hers without the leaver. She need not have signed the earlier ones with it, which was [bug 724](bug-724-status-looks-only-at-her-latest-roster.md).

## Test

`test_a_removal_by_an_admin_below…` in `test_handover_gaps.py`.

## What it cost

One more scan of each team's signers; not measured. Such an admin must meet someone before the handover is complete, or be revoked. If she has only an ordinary second sponsor, she must now consent too ([bug 725](bug-725-status-waits-for-the-successor-herself.md)).
