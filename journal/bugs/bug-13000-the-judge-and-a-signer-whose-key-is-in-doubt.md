# Bug 13000: the judge rejects a rightful refusal to sign

Status: fixed.

**Found by** repeating `test_the_promises_hold` at a load of about 160. The judge was wrong, and the product was right.

**How it showed.** An admin had a complete meeting, and then a meeting with her sponsor that was cut. She then refused to sign a roster as `not_agreed`, and named her own key.

**Cause.** A sponsor reports a digest of the keys that it has revoked. If the meeting is cut before the difference has been found, [any of that sponsor's keys may be the revoked one](bug-7201-keys-below-a-carrier-that-are-not-named.md), and the device gives no yes for them. The judge knew that rule, but applied it only to a request that names a key. A device that is to sign a roster or an enrollment needs a yes for its own key.

**Fix.** For those two requests the judge applies the same rule, with the same conditions, to the device's own key. The record of that run then passes. The rule's first form in the judge had left signing out.

**Test.** `test_signing_may_be_refused_for_the_signers_own_key_and_for_no_other`, in `verification/checker/tests/test_called_revoked.py`.
