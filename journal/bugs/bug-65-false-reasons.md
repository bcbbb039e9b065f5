# Bug 65: false reasons

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
1. While one flipped bit was being repaired, requests failed with an error of the disk, although the disk was sound. That could also fail `test_the_promises_hold`.
2. `provision` failed each time with "the store is damaged", and no other command saw the damage.
3. A device that had just been rescued was told to have itself rescued.
4. A meeting that a full disk had cut short was reported with the fault `link`.

## Cause
1. Any failure of the second copy's job was noted as a failure of its disk, also if the job had only been the first to read damage in the store.
2. Only reading the whole old store found the damage, and the process ended before it had repaired it.
3. While its new key was unknown to it, the device judged itself by the chain in its credentials, which was still the old key's.
4. The driver blamed the link for any cut meeting that named no fault.

## Fix
1. Damage to the store is not held against the second copy. Requests say `damaged` until the repair and the look at the second copy are done.
2. `provision` repairs the old store, and copies again.
3. That chain counts only if it ends in the device's key.
4. Such a meeting has the fault `disk`, on both sides. The link is blamed only if the meeting has no reason of its own.

## Test
1. `a_sound_disk_is_not_said_to_have_failed_if_the_second_copys_job_finds_the_damage`
2. `damage_that_provisioning_finds_in_the_old_store_is_not_forgotten`
3. `test_hurried_use.TrueReasons`
4. `a_full_disk_is_not_blamed_on_the_link`

## What it cost
Nothing.

## A failed snapshot that later counted as damage

A snapshot begins a new segment. If writing the manifest for that failed at its last step, the new manifest was on disk while commits went on in the old segment, and the next start reported lost facts.
The old manifest is now put back, as after a failed compaction. If that fails too, the store takes no commit until it is repaired. `library/store/faults/failed_snapshots.rs` fails each step in turn.
An independent check saw that test fail if the manifest is not put back, and found nothing else in this part.

## The independent check
The four changes above were read, and their tests were run again. Nothing broke.
