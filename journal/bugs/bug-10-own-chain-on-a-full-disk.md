# Bug 10: a device on a nearly full disk lacked its own chain

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

After a wipe or a repair with under 16 MiB free, a device did not know its own admin. It dropped that admin's revocation, which a peer sent with its refusal, and later said yes for the thief.

## Cause

The own chain was added like any of the operator's facts, so the reserve declined it, and only the next start tried again.

## Fix

`ingest/own_chain.rs` stores it from the reserve. If even that fails, maintenance tries again, and meanwhile the device shows the chain from its credentials, and a peer's revocation of a key on that chain counts as the operator's.

## Test

The last two tests of `thieves/never_stale/wiped.rs`, and `a_device_that_was_mended_on_a_nearly_full_disk_…` in `library/store/bad_disks.rs`, and `a_device_with_no_room_for_its_own_chain_…` in `thieves/spare.rs`. The strict scene `wipe-on-full-disk` holds.

### Tests that were replaced

- `meetings/honest_refusals/refusals.rs::nor_is_one_that_was_wiped_…` pinned that half the reserve is too little for the chain. It leaves no room at all now, asserts the same, and then that maintenance stores the chain.
- The simulator's `CutOffTaken` allows the revocation of a key on the device's own chain while the store lacks that key, which seed 20377 reached. `Admission` allows it to show that chain then.
- `checker/judge/meetings.py` excused a refused peer with a tight disk from storing its revocation. It does so only for earlier releases now, and its test expects the violation.

## What it cost

Up to eight enrollments of the reserve.

## The independent check

A device that has declined its own admin's revocation is excluded after a restart too. One thing broke, in seed 84001128 of the simulator: a device that showed the chain from its credentials left out the revocation that it held of a key on it. So a peer trusted a revoked key until more of the meeting had passed.
It now shows that too. A second check read the mend and ran its test, and found nothing. Test: `a_device_with_no_room_for_its_own_chain_shows_it_…` in `thieves/spare_faults.rs`.
The replaced test and judge pinned the bug, and the new ones are as strict.
