# Bug 7200: a thief's revocations stop all answers at a gate that a root calls

Status: fixed

**Found by** [an independent check](../checks/check-of-the-overtaking.md). **A fix bred it:** the widening for [bug 78](bug-78-a-cut-meeting.md). It was never released.

**How it showed.** A stolen team admin enrolled and revoked 3,000 devices. An honest root carried those to a gate, in a meeting of 1 s. From 0.15 s on, the gate refused the devices of all 49 other teams, and it went on until its next meeting. Release 0.2.0 answered for all of them. A coordinator would have stopped her region.

**Cause.** Three places let the carrier's own key stand for too many revoked keys below it, whoever had made those:

| where | the fix |
| --- | --- |
| The carrier named its own key if over 512 of its latest revocations lay below it | Only keys that it has enrolled itself count. No thief below it can add to those |
| The receiver took over 4,096 names for the carrier's own key | The carrier decides, and names its key once it has named over 512 of its own enrolling. The receiver takes that key however many came before |
| While the meeting ran, over 512 names stood for the carrier's whole subtree | They stand for the busiest subtree among them, as they do after the meeting |

**Tests.** `thieves/theft_stays_local/called_revoked.rs` has one for each row. The same three cases were run on real daemons, before and after the fix.

**Cost.** A carrier of a lower admin's thousands of revocations again names them only slice by slice, and the receiver looks up 4,096, as in release 0.2.0. That is part of [bug 7201](bug-7201-keys-below-a-carrier-that-are-not-named.md).

**Left, by reading.** If the carrier has lately revoked over 512 of its own, a thief's flood can make up the surplus, although the peer holds those. Its subtree is then refused after a cut meeting. The fix of bug 7201 has since replaced that guess by a digest, which no flood changes.
