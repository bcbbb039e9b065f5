# Bug 3384: an earlier key that only its device has named leaves `status` when the new key is revoked

Status: open (wrong yes). An earlier key that only its device has named leaves `status` if that device is revoked, and its word is then compacted away or never arrives.

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Partly fixed.** The fix of [bug 1015](bug-1015-a-request-without-its-trail.md) left it.

A tablet moves by a request with no trail, and names its earlier key itself. Its new sponsor revokes it, and is told of the earlier key, which she cannot revoke. The admins who can no longer see it in `status`, and their list is called complete. A sponsor's word would have stayed.

The search passed over a revoked key's words, so that its flood cost nothing once it was revoked. It now reads eight of each kind, and counts the first on the key itself.

Test: `test_and_still_once_the_new_key_is_revoked`. Cost: up to 16 reads for each revoked device that has said anything.

What is left: the word is cut off. So a device lacks it if the revocation came first, or after a compaction. `test_and_after_a_compaction` is marked. It may also be missed among more than eight words on subkeys.
