# Bug 1721: a notice that is signed outside the kept scopes stays behind

Status: fixed

**Found by** [an independent check](../checks/check-of-the-last-fixes.md). **Fixed.** It came with [the fix of bugs 1503 and 1504](../decisions/own-scope.md).

An admin of `south` keeps only `north`, and revokes one of her devices. She signs a notice too, in a subtree that she does not reconcile. The root got the revocation, but got the notice only once her `keep` was widened.
An admin whose scope lies above a kept one is spared, since her notices are kept.

No wrong answer was seen. But if that key's enrollment is later cut off, its revocation travels only within the bounds of limit D, which a live notice would have lifted.

To refuse the revocation would be worse, and to sign no notice gains nothing. To reconcile the own subtree is what bred bug 1503. `accept` warns of such a `keep`.

**Fix.** Such a device sends its own unkept notices unasked, in each meeting with a whole device (`Keeps::unkept_notices`). They wait in the usual queue. No message is new, and nothing is stored for it.

**Tests.** `test_it_passes_on_a_notice_that_it_signs_outside_its_scopes`, and `a_notice_from_outside_its_scopes_crosses_…`.

**Cost.** No refusal. It cannot know which the peer has, so each such meeting carries all of them again, and is never an idle one. That ends when `keep` is widened. Only the device's own key can add to them.

Another signer's notice that its operator adds from a paper still passes on only its revocation.

A meeting now carries at most 16: see [bug 3361](bug-3361-notices-take-every-short-meeting.md).
