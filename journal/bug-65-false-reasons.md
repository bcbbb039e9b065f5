# Bug 65: false reasons

## How it showed
While one flipped bit was being repaired, requests failed with an error of the disk, although the disk was sound. Now and then that also failed `test_the_promises_hold`.

## Cause
Any failure of the second copy's job was noted as a failure of its disk, also if the job had only been the first to read damage in the store.

## Fix
Damage to the store is not held against the second copy. Requests say `damaged` until the repair and the look at the second copy are done.

## Test
`a_sound_disk_is_not_said_to_have_failed_if_the_second_copys_job_finds_the_damage`.

## What it cost
Nothing.
