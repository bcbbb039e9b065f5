# Bug 4260: a bulletin cleared a key that its signer held revoked

Status: open (wrong yes). **A bulletin that clears a key which its signer knows to be revoked.** This takes over 256 revoked keys of which the signer holds no live enrollment. Their revocations either do not fit the bulletin's list, or were signed by devices or by keys that are revoked, cut off, unknown or in another branch. A depot with `news_within` that holds a live enrollment of such a key, and lacks its revocation, then says yes.

**Found by** an independent check of the core.

A root and a coordinator got a new tablet's revocation by QR code, without its enrollment. Their later bulletins cleared it, so a depot with `news_within` went on serving the thief.

A bulletin listed only marks, and a revocation with no live enrollment has none. It now also lists the first orphans that a meeting would offer, in a sixteenth of its places (256). That covers a key that is cut off at the signer and handed over elsewhere. Listing a revoked key refuses nobody honest.

Test: `a_bulletin_lists_a_revoked_key_whose_live_enrollment_only_others_hold`. A bulletin grows by up to 1 KB.

**Open at first** beyond those 256. Listing all would let any thief swell every bulletin to 16 KB, and still end at limit D. The marked test is `also_among_more_unattached_revocations_than_it_lists`.

**The attempt.** [This patch](bug-4260-all-orphans.patch) lists further orphans in all the room that the marks leave, and the marked test then finds no key cleared.
But a stolen admin who had enrolled and revoked 4,000 devices made another region's bulletin 16,173 bytes long, even after her own revocation. Every whole device stores each bulletin, outside her allowance, which breaks promises 7 and 11. So it was undone.
Listing the revocation's signer instead does not help: the key's live enrollment may lie below another sponsor.

## The fix for live signers

The room that the marks and the vouchers leave now lists the orphans that a trusted admin has signed, if she is the bulletin's signer or lies above or below it. They are shared down the tree. A revoked thief gets no place, and a live one swells only the bulletins that she could swell by revoking her own devices. A device's revocations are left out, since nearly all are of subkeys, and a partial coordinator holds thousands of those.

`also_among_more_unattached_revocations_than_it_lists` has lost its mark. `neither_a_revoked_thief_nor_one_of_another_region_swells_a_bulletin` guards against the failure of the first attempt.

## What is forced

In one history an admin revokes 300 tablets, hands her team over and is revoked, and the signer never gets those enrollments. In another, her thief revokes 300 made-up keys, or a million. The signer holds facts of the same form in both, and a bulletin is bounded. The marked test is `also_if_their_signer_has_fallen`.

**An independent check of that argument.** The same two histories exist for a signer that is unknown, of another region, or a device: each may be honest or a live thief. A signer that signed nothing beyond its bound would let any such thief take every date. So some bound is forced. The figure of 256 is not: the marked test's 300 would fit, and the patch above lists them, but lets a revoked thief keep every bulletin at 16 KB. The status now says so.

## Back among the known issues

This case was listed under what no system can do. Only the half that needs a flood was judged forced.
