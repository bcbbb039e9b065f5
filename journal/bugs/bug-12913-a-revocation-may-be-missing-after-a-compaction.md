# Bug 12913: a compaction drops a notice, and lists no revocation in its place

Status: fixed.

**Found by** repeating `test_the_promises_hold` on `0b82be14`. One run in 100 failed with "has lost 1 facts" and "has forgotten that 1 keys are revoked". It was filed as a suspected loss. **No revocation was lost:** the key stayed revoked, but no fact that the device listed showed it.

**How it shows.** A full subtree declines a key's enrollment, so the device stores that key's revocation as a quiet one, which it does not list. The operator then hands in a notice of the revocation, and the notice's signer is revoked. A compaction drops the notice. It leaves the bare revocation only if the key has no other, and the quiet record counted as one. Had the notice come first, the revocation would have been listed.

**The evidence.** The record of the first run is gone, so the scene was staged on real daemons of `cc75889c`, 408 times:

- 68 orders of the notice and its signer's revocation, with or without a meeting that brings the revocation from a full subtree, the bare revocation from the operator, and a late enrollment of the signer, for which the notice waits;
- a whole device, one that keeps the signer's scope, and one that keeps another;
- then either a kill, a compaction, a kill and a second compaction, or a compaction, a kill, a wipe and a second compaction. Last, a root enrolls the key again.

The device called the key revoked after every step, in all 408. In 40 it listed nothing that revokes the key after the compaction. In each of those the quiet record had come first and the operator had handed in no bare revocation. (The device that keeps the signer's scope never stored a quiet one.) That matches all that is known of the first run, whose device also called the key revoked in the end.

**A wrong guess.** The judge does not forget a quiet record at a restart. It stops allowing for one once a listed fact revokes the key, and then demands that one always does. That demand is reasonable, so the judge is unchanged.

**Fix.** A compaction that drops a notice lists the key's quiet revocation, as [the operator's bare revocation does](bug-870-a-quiet-revocation-stays-quiet.md). With it, none of the 408 scenes lists nothing. No recent fix bred the bug.

**Cost.** One more read for each dropped notice of a key that is revoked already. A thief gains nothing, since a notice without a quiet record leaves a listed revocation too.

**Test.** `a_compaction_that_drops_a_notice_lists_a_revocation_in_its_place`.
