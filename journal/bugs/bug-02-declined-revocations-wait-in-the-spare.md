# Bug 2: a declined revocation was forgotten at a restart

Status: limit D. **A completely full disk has room for the names of about 98,000 revoked keys that the device does not know.** If a thief fills that room, the device does not remember a further such key, and can trust it once a sponsor enrolls it. The device holds the same bytes whether that key was revoked or is an honest newcomer. If it refused in both cases, one thief could stop the answers about every new key. Some bound is unavoidable, though this figure is a choice.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A full disk or one failed write kept a revocation out. After a restart, which the refusal itself advised, the device trusted the thief and vouched for it. If reads failed, it did not remember the revocation at all.

## Cause

Only the key was kept, in memory, and noting it needed reads of the store. Nothing tried again.

## Fix

The **spare** (`ingest/spare/`, `store/spare.rs`) is a file of 256 slots beside the second copy. Its room is allocated ahead and it is written in place, without the store. With no second disk it has 8 slots, in the store's folder.

- Each declined revocation goes there. Its key gets no yes, no witnessing and no meeting, from the next start on too.
- Maintenance tries to store it at once, and every ten seconds. The slot is freed when both the store and the copy have it.
- When the slots run out, the deepest key of the busiest subtree makes way. [What it leaves behind](#beyond-the-slots) is below.
- A damaged slot may have held anything. The device gives no yes while the disk is full, and then has to catch up again.

Writing declined revocations to the copy itself was rejected: a start restores all of that whatever the room, so a thief's junk would use up the reserve, or keep the device from answering at all.

## Test

`thieves/never_forgotten/declined_and_restarted.rs`, `thieves/never_stale/comeback/declined.rs` and `thieves/spare.rs`. The strict scene `declined-full-disk` holds. The simulator and `checker/judge/revocations.py` now carry declined keys over a restart, and the simulator asks that maintenance stores them.

### Tests that were replaced

- `thieves/never_forgotten/declined.rs::the_operators_declined_revocation_is_remembered_…` expected a refusal after maintenance on a disk with room. It expects that refusal before maintenance, and the revocation stored after it.
- `thieves/never_forgotten/declined.rs::a_compaction_does_not_make_a_device_forget_a_crowd_…` asks about the crowd's last key, since the first one's revocation is now stored. Its assertions are the same.
- `checker/tests/limits.py` had `trusted` for the declined key after a restart. That is now a violation. So `judge/reasons.py` allows `revocation_declined` in the run after one with a tight disk.
- The simulator restarted a device to make it forget a declined revocation. It does so only for a crowd now. What a device may have declined, and so may refuse for, lasts over a restart until maintenance has ended on a sound disk. It includes the announcement of a meeting that failed to read the store.

## What it cost

530 KB of disk. A call that failed can take effect later.

What is left, besides [what is left of a crowd](#what-a-crowd-costs):

- If no write at all succeeds before the restart, the disk is as it was before the revocation came, and nothing can tell. A file system that copies on write may refuse a write in place when it is full. That was not tried.

## The independent check

[Bug 1's faults](bug-01-every-revocation-is-kept-twice.md#the-independent-check) cover the spare too. Three things broke, and were mended. A second check ran their tests and read every way into the spare, and found no other by which a peer fills that of a sound device. The first two tests are in `thieves/spare_faults.rs`.

- **A thief could overflow the spare of a device with a sound disk.** It sent 300 revocations of its subkeys and then one malformed byte. They were kept as if the disk had failed, and after its next restart the device answered nothing until it had caught up again. Now only a failure of the store sends them there. Test: `revocations_before_a_malformed_end_…`.
- A spare that could not be allocated at the start, on a full disk, stayed so for an hour, or with no second disk until a restart. A revocation that was declined meanwhile was forgotten. Maintenance now takes the room once there is some. Test: `the_spare_takes_its_room_…`.
- A `revoke` that failed did not say that it could still take effect. The API's error, which the program and the console show, now does, and so do the documents of the library and the bindings.

It also showed that a thief could overflow the spare of a tight disk and so force a catching up, and that a slot could be reused although the mark had not been written. Both are mended below.
The replaced tests and checks pinned the bug, and the new ones are as strict.

## Beyond the slots

A dropped revocation used to leave a mark, which a start turned into a catching up. Witnesses that had not heard then made the device say yes, and any thief could force that catching up.

- **It now leaves its key** (`spare/bare_keys.rs`), in one of 4,096 small slots of the same file, or 128 with no second disk. That is written and synced before its slot is reused. The key gets no yes, no witnessing and no meeting, and no other key is touched. It goes when the store and the copy have a revocation of it.
- Those places are shared as the reserve is: a key fits while more are left than the keys above it have taken. One device's subkeys get a quarter, and one team a third.
- **Beyond that, its subtree is marked** (`spare/mark.rs`). There is no yes and no witnessing there, nor for those keys under other sponsors, until the operator [declares that they were handed in again](bug-111-one-word-for-two-things.md).
  Ending it by a meeting was rejected: the device may have been the only one to hear of a revocation, so no witness can be relied on to hold it.
- The mark goes by a key's first enrollment, which a compaction, a repair or a wipe can take away. It then covers the whole network.

Tests: `more_declined_revocations_than_the_spare_holds_…` and `a_thiefs_junk_on_a_full_disk_…`, which were expected failures and are unchanged, and `thieves/spare_overflow.rs`.
Nine of those ten were seen to fail on the code before. The tenth guards a fault that [the fix of bug 7](bug-07-revocations-during-a-repair.md#more-than-an-announcement-holds) brought out, and only its seed was seen to fail.
Of 6,000 fresh seeds, run while the fix was made, that was the only one to fail.
One of the tests found a fault in the first draft, which knew a compaction by a number that every start resets.

### Tests that were replaced

- `thieves/spare.rs::a_thiefs_junk_pushes_no_other_revocation_out_…` expected `NotCaughtUp` once there was room, which is the bug that `a_thiefs_junk_on_a_full_disk_…` shows. It expects `RevocationDeclined` for that key, and now also that no dropped key gets a yes after the meetings.
- The simulator forgot the declined keys of a crowd at a restart, and restarted a device to cure one. It now holds the device to them across restarts, and cures a crowd as the refusal advises. In return, a device that may have had a crowd may refuse in its later runs too. With no second disk, a crowd is more than eight, or any after a failed write.
- `judge/revocations.py` no longer lets go of declined keys when there are over 256 revocations. Only then do `judge/reasons.py` and `freshness.py` allow the refusal in any run after a tight disk. No story in the checker's tests has that many.
- The planted bug `declined-revocation-forgotten` was refitted.

### What a crowd costs

197 KB more of disk, which a start reads only if it is in use. While there are bare keys, maintenance looks each up after a commit.
A thief on a tight disk can leave bare keys and a mark in its own subtree. Until it is revoked, the device is then no witness there. If the device is compacted with a mark, it answers nothing until that is declared. An honest backlog of over a thousand revoked keys on a full disk can leave a mark too.

Room that is fixed cannot tell any number of revoked keys from the others. So a key under a mark may still get a meeting, unless it is [barred](#barred-keys): refusing the whole subtree would shut out its honest carriers, and with them the cure.
A key that was passed over under a mark, and is first enrolled here under another sponsor, gets a yes. Both are expected failures in `thieves/` (`under_the_mark`). Damage to the spare is [bug 110](bug-110-one-fault-of-the-spare.md).

### The seals' last mends

`49f37b3` renews the seals before the spare takes a revocation, and spoils a seal that a backup shares by a hard link. Two attacks on that gave no wrong yes: a kill at each of the first 16 changes to the disk while a hard-linked seal is renewed, and a backup from before a carrier's call during a repair (`thieves/never_stale/seals/restores.rs`).
A power loss before the spoilt seal reaches the disk was not tried, and that write is not synced. `4db54c6` and `62da296` do not touch the spare or the second copy.

`the_largest_mark_fits_a_slot` failed from the start, by one byte. It added the longest encoding of each lineage to a mark that already had the shortest. It now adds the difference: the largest mark has 1,268 bytes, and the limit is still 1,271.
An independent check agrees: a lineage is two numbers of at most ten bytes each, and the mark has two lineages.

## The check of the bare keys and the mark

An independent check broke three things: [damage to the spare](bug-110-one-fault-of-the-spare.md), [the cure of a mark](bug-111-one-word-for-two-things.md), and [catching up beside bare keys](bug-113-no-catching-up-beside-bare-keys.md).
A key under a mark is no witness, and a bare key that was passed over gets no yes under another sponsor. Those have tests now.

- That a key which was passed over under a mark gets a yes elsewhere is forced. Fixed room cannot tell it from other new keys, and to refuse all of those would let one thief stop answers outside its subtree.
- That it gets a meeting is forced only for a mark on the whole network. For a narrower one it is a choice, between a thief's meeting and those of the honest devices beside it.
- The replaced test in `thieves/spare.rs` is stricter. So are the simulator and the judges about a yes. About refusals they are wider than the rule: with over 256 revocations in a history, `revocation_declined` passes in every run after a tight disk, however few that declined.

## Why the two cases under a mark stay open

A full disk has some fixed room, of `m` bits. Keys cost a thief nothing, so it can show the enrollments and the revocations of any number `n` of them, and a full disk stores none of those enrollments.
Whatever the device keeps, it is in one of `2^m` states, and each state refuses some share `p` of all possible keys. A state that refuses all `n` random keys does so for a share `p^n` of the thief's choices. So to refuse them all for every choice it needs `2^m * p^n >= 1`, or `p >= 2^(-m/n)`.
With `n` well above `m`, it refuses nearly every key that it has never seen.

- **A yes under another sponsor.** The device can deny that to all `n` keys only by refusing nearly every key that is enrolled later, under any sponsor. Then one thief stops answers in the whole network. So the yes is forced.
- **A meeting.** A key under the marked subtree calls with a valid chain that the device has not seen. By the same count it cannot tell a dropped key from an honest newcomer there. An honest team's backlog leaves a mark too, so to refuse both keeps an honest tablet from hearing of any revocation from this carrier, and that tablet then says yes for a thief. A meeting gives the thief the facts, but no yes and no say as a witness, so that is the smaller harm.

A filter in place of the bare keys would hold some thirty times as many in the same room, which is more than either test has. It would only move the bound, and refuse some honest keys on the way, so it was not built.
The count does not cover a key whose enrollment the device holds. That is mended below.

An independent check read this count, and agrees that some bound is forced. It does not force the present one: the share of refused keys reaches a millionth only at `n = m/20`, which is over 100,000 keys for the room of the bare keys, while a team is marked at under 1,400.
So for a backlog between those sizes the yes is a choice against a filter, and not forced.

## Barred keys

A key that leaves only a mark, and has a live enrollment as an admin or a device, is now **barred** (`spare/barred.rs`): its first 16 bytes go in a list at the end of the spare's files (`store/spare_tail.rs`), before its slot is used again. It gets no meeting, and nor do the keys below it.
The list has a place for each such enrollment. The room is taken before the commit that stores it, so a thief's crowd brings its own room. One bit for each would have needed a numbering that outlasts every compaction and repair, and a key needs none.

No answer rests on the list: the mark still stops every yes. A first draft let it count as a declined key everywhere, which changed the reason that a revoked device gives, and `a_device_whose_own_revocation_may_be_under_the_mark…` failed.
So it needs no checksum. A damaged entry is that of no key, either file is mended from the other, and the list ends with the mark.

`a_key_under_the_mark_gets_no_meeting` was expected to fail, and is unchanged. `thieves/spare_barred.rs` has 1,500 tablets with both disks full, a compaction, a lost file, and an honest tablet beside them that must still meet.
`spare_stamps.rs::a_bad_sector_in_either_file…` took the end of the file for the second stamp. It now looks for that stamp, and spoils the same sectors. An independent check agrees.

It costs 16 bytes for each admin and device in each file, 640 KB for 40,000, and a write and a sync of each for every 256 more. A compaction gives back what dropped enrollments took. A small store takes less: with a whole sector, `it_drops_the_junk_and_frees_its_allowance` went over its limit. An overflow of the slots looks up each key in them.

A key under the mark still gets a meeting:

- If it had no live enrollment here when it was dropped. That is forced for one that was never held, by the count above, and `a_key_under_the_mark_whose_enrollment_was_never_held…` is expected to fail. One that was held only as cut off or as a subkey needs a live sponsor to enroll it again.
- After a second fault: the spare's disk was already full when the enrollment came, the store could not be read when the key was dropped, or the list is lost in each file.

### The check of the barred keys

A real daemon on a full disk declined the revocations of 4,400 tablets and then a thief's, and was killed. The thief got no meeting and an honest tablet did, over three starts and a `compact`. Without the fix the thief got one.
So it was after `provision --same-machine`, with the twin lost, and with the first file's list cut off or overwritten by noise and the twin lost after the next start.
On the library, in 600 histories with failing writes and power losses, a key that had been kept got a meeting only where files had been removed while the store stayed full (62). A file that is made again takes no room for the list until the disk has some.

## With the home

The home keeps whole revocations, and then names. What is left is an unknown key beyond an eighth of the room for names, which is limit D. See [the home](../decisions/home.md).

## Past the room for names

In one history a thief's key K is among more revoked keys than the home can name, and the full disk stores none of their enrollments. In the other the flood has another key in its place, and K is an honest newcomer. The name had no room, so the device's bytes are the same. To refuse K in both is to refuse every unknown key, which any thief could then bring about. Nothing was built.

**An independent check of that argument,** by reading: it holds for the moment at which the room is full, since any bounded room has such a pair. To keep only a flag, and refuse keys that are enrolled later, lets a thief stop the answers for all newcomers. It does not force the figure of an eighth.
