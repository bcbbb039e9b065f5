# Bug 12601: a phone does not pass on the revocation of a subkey that it once kept

Status: fixed.

**Found by** reading, as the rest of [bug 6204](bug-6204-a-large-team-made-a-phone-keep-the-network.md). It had only been reasoned.

**How it showed.** A phone had kept a whole subtree for its size, under an earlier release or a smaller cap. It was later handed the revocation of a subkey there, and had a finished meeting with a depot. The depot went on trusting the key.

**Cause.** The phone still held the enrollment, so the revocation was not unattached. Its marker lay outside the spans that the phone reconciles.

**Fix.** A partial device with any such marker names its revoked subkeys to every peer that keeps more, as it does to one that keeps other scopes. A partial peer finds all by [the cross-check](../decisions/cross-check.md). A whole peer hears up to 8,192, the latest first, and 256 drawn ones. Beyond those the case is like [bug 12600](bug-12600-an-old-revocation-stays-on-a-partial-carrier.md).

**Test.** `a_revocation_of_a_subkey_that_a_phone_once_kept_is_passed_on`, which failed without the fix.

**Cost.** No refusal. Such a phone has a round of names in each meeting with a depot, until its store is made anew. Any other partial device looks up a few markers in each meeting.
