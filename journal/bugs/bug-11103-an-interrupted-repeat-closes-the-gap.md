# Bug 11103: an interrupted repeat of an import closed the gap

Status: fixed.

**Found by** an independent check of the store, by reading. No fix bred it.

A full disk declined an import. Its first part had more admins than the list has places, and a later part had their rosters. The repeat was interrupted after the first part, which closed the gap. The rosters were then neither stored nor awaited.

**Cause.** A roster whose signer is neither held nor awaited was taken for a stranger's.

**Fix.** While the gap is open for an import, such a roster opens it for its own part too.

**Test.** `a_repeat_that_is_interrupted_does_not` in `meetings/same_facts/no_room/causes.rs`.

**Cost.** A stranger's roster that is imported on a full disk during such a gap has to be imported again too.
