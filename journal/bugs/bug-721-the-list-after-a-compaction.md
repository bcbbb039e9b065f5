# Bug 721: after `compact`, `list revocations` leaves out stolen devices

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

A tablet was revoked, and then its admin. After `compact` the list had only the admin, and said that it was complete. Both revocations were in force.

## Cause

The list used the index that meetings announce from, which takes a revocation for a member's only while an enrollment of its key is held.

## Fix

The list reads every key's first revocation (`View::all_member_revocations`). With no enrollment left, it goes by the flag that a compaction puts on a member's. The index and meetings are unchanged.

## Test

`test_compacted_list.py`. `test_after_it` failed before.

## What it cost

The list reads past the revocations of subkeys; not measured. What comes back from the second copy has that flag too, so after a wipe a subkey is listed until its enrollment is back, which a cut-off one never is. A key whose enrollment is gone has no scope or label to filter by.

## What is left

An independent check found that a `provision` after the compaction left the tablet out again. It now keeps the flag, and `test_a_tablet_after_a_provision` has lost its mark.
The list also no longer [reads past subkeys](../decisions/cost-of-looking.md).

The subkey that is listed after a wipe remains, and is expected to fail in `test_listed_revocations.py`. Neither a revocation nor the second copy says what role its key had. So such a key is either listed or left out, and to leave out a stolen tablet is worse.

## Measured

A tablet with 3 million facts, none of them a member's revocation, lost its store (`215e0d4c`). `list revocations` went from no row to 200,000, or 95 MB of JSON, and said that more follow.
After a provision and one meeting it had none again. So the list is useless until the device has caught up. That world has no cut-off subkey, which would have stayed.

## The two histories

After a wipe and a complete meeting, a device holds a key's revocation by its sponsor, and no enrollment of either, since both are cut off. In one history the sponsor was a tablet and the key its subkey. In the other they were an admin and her stolen tablet. The consents in a revocation name no role, so the bytes are the same.

Only a second copy that records the role would tell them apart, which is a new format. It was not built. Such a device's list now has [the gap `cut_off`](bug-3383-a-wiped-device-calls-its-lists-complete.md).

## The rest

[Format 16](../decisions/format-16.md) keeps in the second copy whether a revoked key was an admin or a device. So a wipe no longer makes the list show subkeys, and `test_a_subkey_after_a_wipe` has lost its mark.
