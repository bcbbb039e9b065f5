# Bug 3054: an unreadable note of a device's past counts as none

Status: fixed

**Found by** reading the callers of `read_note`. **Fixed.**

A device had caught up from a thief's snapshot. A full disk had blanked its seal, and the file `sources` could not be read. It then passed for a second word, and a wiped peer said yes for the thief.

That file is now read as the seal is: if it is there and fails twice, the device catches up again. That costs two meetings, and takes a second folder, which the program and the bindings always have.

The store's list of awaited facts also counted as empty in an outage. The start now fails, unless the second folder's list can be read. A bad sector still counts as the loss of that copy, and so does any failure of the second folder. That test is `test_unread_list.py`.

Three smaller cases have no test of their own. A second copy whose times cannot be read no longer counts as one that was never put back. An unreadable `first-chain` is made again, and a failure to open `confirmed-again` is an error.

The notes of the scrub, the release, the remnants and the note at rest are safe to lose: work is repeated, or a meeting is needed.

The test is `nor_is_one_that_has_no_stamp_and_cannot_read_its_sources`.
