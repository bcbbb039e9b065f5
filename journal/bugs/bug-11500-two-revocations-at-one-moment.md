# Bug 11500: a revocation that had been reported was not stored, if another of its key overtook it

Status: fixed.

**Found by** [repeating the history checker's short run](../checks/repeating-the-real-run.md), in which 3 of 153 fleets failed with "took a revocation from a peer, though it had another".

**How it showed.** A device signed a key's revocation while a meeting brought another of the same key. The peer's went [ahead of the commit](../decisions/ahead-of-a-commit.md), so it was durable, in force and reported to watchers with its id before the device's own. It reached the log after that one, or not at all.

**Cause.** There were two mistakes.

- The product counted a revocation that was ahead as stored once any revocation of its key was. A question that came early enough committed it all the same, and so did the next start. Otherwise the event named a fact that the device did not have, and the meeting's report counted it.
- The judge took the order of the log for the order in which revocations were taken. That has been untrue since revocations go ahead.

**Fix.** A revocation that has gone ahead is always stored. The judge accepts a second revocation only of an admin or a device, and only if the first was not yet acknowledged when the meeting or the datagram began, and came by another way.

To drop the peer's revocation under the commit lock would have left that judge as it was. But the event's id would then never be found, which the judge of events rightly fails.

**Tests.** `the_revocation_that_was_reported_is_stored_too` in `library/device/ahead_of_another.rs`, and the checker's `test_ahead.py`.

**Cost.** One more record in the log for each such race. No refusal is added.
