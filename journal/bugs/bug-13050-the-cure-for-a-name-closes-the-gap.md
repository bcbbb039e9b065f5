# Bug 13050: the cure for a revoked key's name also closed the gap

Status: fixed.

**Found by** reading, during the tracing of seed 131006110 of the simulator ([bug 12912](bug-12912-four-new-seeds-fail.md)). No fix bred it. The fix of [bug 6902](bug-6902-one-word-ends-two-refusals.md) had missed this case.

**How it showed.** A device had only the name of a revoked key, and had also missed facts on a full disk. The refusal `revocation_declined` advises, as a last resort, to declare that the revocations were handed in again. The manual says that such a declaration then leaves the wait for rosters alone. But it closed the gap, so the device answered about teams without the rosters that a peer had held back.

**Cause.** `declare_handed_in_again` left the waits for rosters only under the alarm, or if it had ended a lasting wait. It did not look at the names.

**Fix.** It also leaves them while the device doubts a key that it would otherwise trust.

**Cost.** An operator of such a device declares twice, as the manual says. While the store cannot take a revocation that the write-ahead log has, no declaration ends the waits for rosters.

**What stays as it was.** One declaration speaks for both revocations and rosters, and the revocations come first. So an operator who only means to give up a lost roster also makes the device forget such names. The command's question says so, and `status` shows `revocation_declined` ahead of the roster.

**Test.** `but_not_the_word_that_ends_a_refusal_for_a_revocation` in `meetings/same_facts/no_room/gap.rs` fails without the fix.
