# Bug 2: a declined revocation was forgotten at a restart

## How it showed

A full disk or one failed write kept a revocation out. After a restart, which the refusal itself advised, the device trusted the thief and vouched for it. If reads failed, it did not remember the revocation at all.

## Cause

Only the key was kept, in memory, and noting it needed reads of the store. Nothing tried again.

## Fix

The **spare** (`ingest/spare/`, `store/spare.rs`) is a file of 256 slots beside the second copy. Its room is allocated ahead and it is written in place, without the store. With no second disk it has 8 slots, in the store's folder.

- Each declined revocation goes there. Its key gets no yes, no witnessing and no meeting, from the next start on too.
- Maintenance tries to store it at once, and every ten seconds. The slot is freed when both the store and the copy have it.
- When the slots run out, the deepest key of the busiest subtree makes way, and a mark names its subtree. After a restart the device refuses there while the disk is full, and then has to catch up again. A damaged slot counts as such a mark for the whole network.

Writing declined revocations to the copy itself was rejected: a start restores all of that whatever the room, so a thief's junk would use up the reserve, or keep the device from answering at all.

## Test

`thieves/wrong_yes/declined.rs`, `thieves/comeback/declined.rs` and `thieves/spare.rs`. The strict scene `declined-full-disk` holds. The simulator and `checker/judge/revocations.py` now carry declined keys over a restart, and the simulator asks that maintenance stores them.

### Tests that were replaced

- `thieves/declined.rs::the_operators_declined_revocation_is_remembered_…` expected a refusal after maintenance on a disk with room. It expects that refusal before maintenance, and the revocation stored after it.
- `thieves/declined.rs::a_compaction_does_not_make_a_device_forget_a_crowd_…` asks about the crowd's last key, since the first one's revocation is now stored. Its assertions are the same.
- `checker/tests/limits.py` had `trusted` for the declined key after a restart. That is now a violation. So `judge/reasons.py` allows `revocation_declined` in the run after one with a tight disk.
- The simulator restarted a device to make it forget a declined revocation. It does so only for a crowd now. What a device may have declined, and so may refuse for, lasts over a restart until maintenance has ended on a sound disk. It includes the announcement of a meeting that failed to read the store.

## What it cost

330 KB of disk. A call that failed can take effect later. A thief that overflows the spare of a full disk makes that device catch up again after its next restart.

What is left:

- Of more than 256 declined revocations, the rest are lost at a restart. If the device then catches up from witnesses that have not heard, it says yes for those keys. `more_declined_revocations_than_the_spare_holds_outlast_a_restart` is marked as expected to fail.
- If no write at all succeeds before the restart, the disk is as it was before the revocation came, and nothing can tell. A file system that copies on write may refuse a write in place when it is full. That was not tried.

## The independent check

[Bug 1's faults](bug-01-every-revocation-is-kept-twice.md#the-independent-check) cover the spare too. Three things broke, and were mended. A second check ran their tests and read every way into the spare, and found no other by which a peer fills that of a sound device. The first two tests are in `thieves/spare_faults.rs`.

- **A thief could overflow the spare of a device with a sound disk.** It sent 300 revocations of its subkeys and then one malformed byte. They were kept as if the disk had failed, and after its next restart the device answered nothing until it had caught up again. Now only a failure of the store sends them there. Test: `revocations_before_a_malformed_end_…`.
- A spare that could not be allocated at the start, on a full disk, stayed so for an hour, or with no second disk until a restart. A revocation that was declined meanwhile was forgotten. Maintenance now takes the room once there is some. Test: `the_spare_takes_its_room_…`.
- A `revoke` that failed did not say that it could still take effect. The API's error, which the program and the console show, now does, and so do the documents of the library and the bindings.

Not mended: on a tight disk a thief can still overflow the spare, and so cost the device a catching up after its next restart. `a_thiefs_junk_on_a_full_disk_…` is marked as expected to fail. If both writes of the mark fail while a slot is reused, the revocation that made way is lost with no mark. That was seen in one case, with a spare of four slots.
The replaced tests and checks pinned the bug, and the new ones are as strict.
