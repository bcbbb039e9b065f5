# Bug 11100: a failed read dropped a verified removal without a trace

Status: fixed.

**Found by** an independent check of the store, on real daemons. It is the form of [bug 6900](bug-6900-a-failed-import-passes-over-removals.md) that its fix had left. A review of the code found the same mistake in meetings.

One bit flipped in a depot's log, and an import with a removal was the first to read that record. The import failed. After the repair and a meeting with a witness that had not heard, the depot allowed the removed member.

**Cause.** To await a roster by name, the device has to read its signer's chain. If that read failed, the error was only logged. A peer's facts had three more exits that came before the note, and one failed read lost the note of a whole batch.

**Fix.** `Ledger::note_dropped` cannot fail. It names what it can, and otherwise opens the gap, which needs no read. Every exit of an import and of a delivery passes it. A meeting that the device's own disk ends while facts are waiting opens the gap for that peer. Revocations that a full subtree had no room for are awaited, and go to the write-ahead log, even if storing them fails. See [the decision](../decisions/errors-open-the-gap.md).

**Test.** `library/store/faults/dropped_removals.rs` fails the nth disk call of an import and of a meeting, for every n. Without the fix it got a yes in an import, and in a meeting that the device dialed.

**Cost.** After such an error all teams are refused, until the import is repeated or that peer is met again, and for one period at most. That includes an import during a repair. Since [bug 13310](bug-13310-a-retry-in-another-batch.md), its facts may also come in other batches.
