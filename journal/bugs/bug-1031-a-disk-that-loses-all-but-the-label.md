# Bug 1031: a revocation that a disk loses in both folders leaves no doubt

Status: fixed

**Found by:** an independent check of the restated tests. The spare survived the like, so this is a regression, though a narrow one.

## How it shows
The store is full. Every sync fails, and every write is lost but those to the start of a file. A revocation is handed in and not acknowledged. After a restart its key gets a yes.

## Cause
The spare answered a failed sync by naming the keys in its first sector. The home's label names none. The old test put that fault on the second disk, which had both files of the spare.
The restated one does the same, so the store's own file of the home now takes the revocation. But the program keeps both folders on one disk.

## Fix
At first none. The device was told that nothing had found room, which is limit A, and the spare's write was no more certain. An alarm after each failed sync would cost all answers where the writes did land.

## Test
`writes_that_both_disks_lose_bring_no_key_back`.

## The end
The label already counts the records that a start must find. It is now written after a failed sync too. If the records have landed in either file, nothing follows. If only the label has, the start raises the alarm.
So the yes has become a refusal of everything, until the operator hands the revocation in again and declares that. Every copy of it was lost, which is limit C. As in [bug 992](bug-992-an-alarm-for-a-stored-record.md), that can also happen although the log has it.
The test has lost its mark, and the other 110 of the home's files pass unchanged. A disk that loses the label too leaves nothing to go by (limit A).
