# Bug 3384: an earlier key that only its device has named leaves `status` when the new key is revoked

**Found by** [a check of the fixes to the tools](../check-of-earlier-keys-and-gaps.md). **Open.** The fix of [bug 1015](bug-1015-a-request-without-its-trail.md) left it.

A tablet moves by a request with no trail, and names its earlier key itself. Its new sponsor revokes it, and is told of the earlier key, which she cannot revoke. The admins who can no longer see it in `status`, and their list is called complete. A sponsor's word would have stayed.

The search passes over a revoked key's words, so that its flood costs nothing once it is revoked. No fix was built: reading them would undo that, and would help only devices that got the word before the revocation.

The marked test is `test_and_still_once_the_new_key_is_revoked`, in `test_nothing_unseen.py`.
