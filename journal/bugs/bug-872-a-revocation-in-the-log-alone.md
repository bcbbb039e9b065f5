# Bug 872: a revocation is in force with its only copy in the log, and an old store takes it back

**Found by:** the simulator (seed 872001845 at the time), as `RevocationKept`.

## How it shows
A device with a second disk has had reads fail. It then takes some 200 revocations below one admin. Its store is put back to an old copy, and one of them is no longer in force. No yes was seen, but none was asked for.

## Cause
Just before the store was put back, that revocation was in the log and in no file of the second disk. That much was seen. The rest is from the code: the admin's share of the home was used up, the second copy could not be written after the failed reads,
and so only the key's name was kept there (`keep_names_of_stored`). If so, the key is doubted and gets no yes, which is all that promise 3 asks. But the revocation itself is lost to one fault, and the simulator has always forbidden that.

## Fix
None was tried. The second copy needs no read of the store to append a revocation that the commit has in hand.

## Test
`a_revocation_that_has_no_room_in_the_home_reaches_the_second_disk` is expected to fail. It is marked by its seed, so any change of the library can flip it.
