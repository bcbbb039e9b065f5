# Bug 770: a failing disk ended every meeting before the revocations had crossed

Status: fixed by the home

**Found by:** a tester of the core.

## How it showed
A tablet's log took no writes. After six meetings with a carrier of 12 revocations it still said yes for 7. A carrier with such a disk never passed on the revocation in its spare if the peer had any news, nor at all if its reads failed.

## Cause
Only a full disk declined a peer's facts. Any other error ended the meeting, and the next one ended at the same commit or read.

## Fix
- In a meeting, a commit that the disk fails is declined as by a full disk, and the meeting goes on (`ingest/delivery.rs`). Other callers still get the error.
- Once a failed read has cut a meeting, a new meeting tries both ends of the log. While neither can be read, it is the meeting of a device that cannot read its store (`meeting/unreadable.rs`). Such a device also passes on the latest revocations that it still has in memory, and announces them, since an earlier release takes nothing else from it.
- A refuser whose disk has declined a revocation does not give the ending that says that all are stored.

An independent check found two regressions in the first fix. Any failed read ended full meetings, so a subkey's revocation stayed behind, and an earlier release got none. And a refuser that could write nothing told the carrier that all were stored.

## Test
`test_failing_disk.py`, `test_reads_fail.py` and `test_false_receipt.py`. The simulator's judge now sees a fault that struck while such a meeting was made, as it sees one during the meeting.

## What it cost
Both sides report "a disk is full or fails", and only the log names the error. After such a cut there is no full meeting until the log can be read, and an earlier release gets only the announced revocations.

## What is left
The meeting in which the first read fails is still cut. So is each that needs a single bad sector of the log, unless only a commit does. Listening after any failed read was rejected: a thief could have that sector read at will, and so keep the device from all full meetings.

An independent check found one case that is worse than before the fix. After such a cut, a carrier hands over only its latest 224 revocations, although its memory may hold all that a full meeting needs. An older one then stays behind, and the peer says yes. The fix was kept: without it a hearer whose reads fail said 7 of 12 yeses (now none), and a carrier short of memory left 195 of 200 (now 94). Taking turns among the revocations was not tried. Both cases in `test_after_a_cut_read.py` are expected to fail.

## With the home

A device that cannot read its store names the revocations of its second copy, and the peer asks for them. A sector that stays bad is repaired (bug 90). See [the home](../decisions/home.md).
