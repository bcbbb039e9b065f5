# Bug 3384: an earlier key that only its device has named leaves `status` when the new key is revoked

Status: open (wrong yes). **An earlier key that no admin has heard of.** A device moves to a new sponsor by a request that arrives without the list of its earlier keys. If it is revoked before its own statement of those keys has reached that sponsor or a revoker above her, `revoke` does not name the earlier key, which stays trusted. Have the former sponsor revoke the old key after each move.

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Partly fixed.** The fix of [bug 1015](bug-1015-a-request-without-its-trail.md) left it.

A tablet moves by a request with no trail, and names its earlier key itself. Its new sponsor revokes it, and is told of the earlier key, which she cannot revoke. The admins who can no longer see it in `status`, and their list is called complete. A sponsor's word would have stayed.

The search passed over a revoked key's words, so that its flood cost nothing once it was revoked. It now reads eight of each kind, and counts the first on the key itself.

Test: `test_and_still_once_the_new_key_is_revoked`. Cost: up to 16 reads for each revoked device that has said anything.

What is left: the word is cut off. So a device lacks it if the revocation came first, or after a compaction. `test_and_after_a_compaction` is marked. It may also be missed among more than eight words on subkeys.

## The word is kept, and repeated

**Fixed** for a compaction, and for a revocation that overtakes the word on its way.

- A compaction keeps a revoked device's first word on itself, while its sponsor is live and it names a trusted key. That is one fact for each such key. The marked test passes unchanged.
- Whoever revokes a device from above signs that word again, as a live fact that travels. So does its sponsor when she learns that another has revoked it (`Device::pass_on_earlier_keys_of_revoked`), which covers guardians and papers.

The first design had only the revoker repeat it. That missed a guardian's revocation while the sponsor held the word.
The second asked whether the sponsor's *first* word named the key. A thief with two old keys could then have had her sign at every change, so she now looks for the same word among all her own.

A thief gains nothing: the word needs the old key's signature, and a person still decides on each revocation. Cost: one fact for such a revocation, and one scan of the index after each change on an admin's device.

Tests: `whoever_revokes_a_device_from_above_…` and `so_does_its_sponsor_once_…` in `library/device/earlier_keys.rs`.

**The rest is limit A.** If the word has reached neither of them, they hold the same facts as after enrolling and revoking a newcomer. Others may hold it, but to send what a revoked key has signed would send every thief's flood. `also_if_its_word_had_not_reached_the_revoker` is marked.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

Its proposal, that every request sign its list of earlier keys, [was built for bug 1015](bug-1015-a-request-without-its-trail.md#an-attempt-every-request-signs-its-list). It refuses every newcomer of release 0.3.0, and was rejected.
