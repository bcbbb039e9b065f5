# Bug 731: a failed read of the shelf gave a yes for a revoked key

Status: fixed, but for a record that no read has got since the start, which is under bug 481

**Found by:** an independent check of the fix of bug [621](bug-621-puppets-among-the-first-enrolled.md), which caused it.

## How it showed
Reads of `store/shelf` failed during the meeting that enrolled a shelved key again. The depot then said yes, also after the fault had ended.

## Cause
A read that failed counted as "not there": in a commit, at a start and in a provision.

## Fix
The shelf keeps its keys whole in memory. If the record of one cannot be read when it is due, the commit goes on, and the key counts as declined: no yes, no meeting, and the device is no witness for it. To fail the commit would let one bad sector stop every meeting that brings that enrollment.
A start notes the parts that it could not read, and each commit tries them again first. Maintenance tries both every ten seconds, and stores what is due. A provision that cannot read the shelf fails, and names the cure.

A record that no read has got since the start is like a damaged one until it is read: [bug 481](bug-481-a-revoked-thief-plants-revocations.md#what-is-left).

## Test
`a_failed_read_of_the_shelf_…` and the three behind it, in `thieves/bounded_floods/cut_off_room.rs`. The provision has none.

## What it cost
About 50 bytes more of memory for each shelved key. While a sector stays bad, each commit reads 64 KiB around it, and maintenance looks up every shelved key every ten seconds.
