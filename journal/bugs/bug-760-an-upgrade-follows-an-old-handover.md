# Bug 760: an upgrade followed a handover of long ago, and let a thief back in

Status: fixed

**Found by:** an independent check of the operator's tools, with real daemons of `d65c0dc`.

## How it showed

Under the earlier release, a leaver was revoked before an admin below had followed the handover. So her tablet was cut off. It was rescued, and later stolen, and its new key was revoked. After her upgrade she enrolled its old key again and signed her old rosters again, unasked. The thief went back to that key, and was allowed.

Also, with this release alone, `revoke` said of such a cut-off key that no verdict would change.

## Cause

The fix of [bug 81](bug-81-signed-before-the-new-chain-came.md) copies what was cut off, however long ago. It counts on a rescued device revoking its old key, which the earlier release does not do.

## Fix

A conversion and `provision` leave an empty file, `given-up`. When the device is next fresh, it notes there the revoked keys on its chains, and it never copies what is cut off below those (`handover/given_up.rs`). A note that is empty or damaged is made anew, so a crash or a full disk can only make it name more. `provision` keeps the late copies that the store which it replaces would have made.

`revoke` now says that a handover can bring a cut-off key back, and that a stolen one must be revoked.

## Test

`processes/nothing_unasked/test_old_handover.py`, with folders that `d65c0dc` wrote. All failed before, but for the control `test_a_snapshot_costs_no_late_copy`.

## What failed

The first attempt made the note at the conversion. An admin who was upgraded when she came back from a long absence had not heard of the revocation by then.

## What it cost

A device that hears of a leaver's revocation before it is first fresh after its upgrade, or after a wipe and a snapshot, makes no late copy. Its keys then need a rescue and its rosters a new signature, as under the earlier release.

What is left of the cost of bug 81: an admin who was fresh under this release without that revocation, or whose store an unreleased build has converted, still copies late. She cannot tell how long her keys have been cut off. So revoke the old key of a device that was rescued under an earlier release.

An independent check has shown both the remainder and the cost in `test_old_handover_limits.py`, whose two cases are expected to fail. Noting the leavers at a later moment only moves the line between the two.

## Since then

[A handover now copies everything or refuses](../decisions/whole-handovers.md), and only a person runs a late copy. The file `given-up` is gone.
