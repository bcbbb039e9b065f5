# Bug 872: a revocation is in force with its only copy in the log, and an old store takes it back

Status: fixed

**Found by:** the simulator (seed 872001845 at the time), as `RevocationKept`.

## How it shows
A device with a second disk has had reads fail. It then takes some 200 revocations below one admin. Its store is put back to an old copy, and one of them is no longer in force. No yes was seen, but none was asked for.

## Cause
The admin's share of the home was used up, so the revocation went to the log and was to follow into the second copy. But that is filled by reading the store, and after a failed rewrite it rests for a minute. Only the key's name was kept, and the revocation was acknowledged.

## Fix
The commit has the revocations in hand. If the usual way has not copied them, they are appended as they are, whatever the state of the file, under a checkpoint that no store has passed. That reads nothing. A start that finds this checkpoint reads the whole copy.
Names are left for a second disk that takes no write. To let the home take them beyond its room was rejected: a full second disk would then stop the home too.

## Test
`a_revocation_that_has_no_room_in_the_wal_reaches_the_second_disk` begins an outage at each read of the commit, and then wipes the store.
