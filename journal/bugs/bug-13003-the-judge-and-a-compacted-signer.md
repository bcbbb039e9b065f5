# Bug 13003: the judge forgets that a compaction can drop a signer's enrollment

Status: fixed.

**Found by** repeating `test_they_hold_for_new_and_partial_devices` at a load of about 120. The judge was wrong, and the product was right.

**How it showed.** A partial device was handed a subkey's enrollment during a compaction, and refused it as `not_kept`. The signer was cut off, and the compaction had just dropped the signer's enrollment. Without that, the device cannot tell whether it keeps the fact.

**Cause.** The judge allows that refusal if the device lacks the signer's enrollment. But it took every enrollment that the run had acknowledged as held, even after a compaction.

**Fix.** Once a compaction has begun, the judge counts a cut-off enrollment as possibly gone. A live one must still be held.

**Test.** `test_it_may_decline_a_fact_only_if_a_compaction_can_have_dropped_its_signers_enrollment`, in `verification/checker/tests/test_partial.py`.
