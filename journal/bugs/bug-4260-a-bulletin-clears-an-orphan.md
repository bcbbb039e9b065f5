# Bug 4260: a bulletin cleared a key that its signer held revoked

Status: open (wrong yes). **A bulletin that clears a key which its signer knows to be revoked.** The signer holds no live enrollment of the key, and a depot with `news_within` holds one and lacks the revocation. The bulletin lists 256 such keys of any kind, and more of its own region. It can leave a key out if a revoked admin had over 512 revoked keys below her, if over 1,024 later ones are listed in a full bulletin, or if a device, an unknown key or another region's admin signed the revocation. That ends with the first bulletin after the signer has got the enrollment.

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

## A share for each fallen subtree

**Narrowed.** A bulletin now also lists up to 512 revoked keys from below each revoked admin of its region (`freshness/unattached_members.rs`). Her puppets share that with her. A region goes by scope, so the keys of a coordinator who has left count for her successor.

These keys, and those of live admins, used to get only the room that the marks left, which is none in a region with much turnover. They now get 1,024 places first. Each subtree has 512 in a turn, and the latest fall or revocation goes first: once the signer has the successor's enrollment, the key has a mark and is listed anyway.

`also_if_their_signer_has_fallen` passes with only its mark removed. `a_full_bulletin_lists_the_keys_of_the_admin_who_fell_last` adds an overflow, older falls and a thief's later ones.

**A test was replaced.** `neither_a_revoked_thief_nor_…_swells_a_bulletin` allowed a revoked thief with 1,000 revocations 257 names, which contradicts the marked test's 300. Its successor allows her one share more. It keeps 257 for another region's thief, and now also after her fall.

**Cost.** A revoked thief keeps up to 2 KB in her region's bulletins and in the roots'. Each honest fallen admin keeps four bytes for each key that was revoked below her, up to 15 KB in all. In a full bulletin these keys take up to 1,024 places from the marks, which brings [the overflow](bug-12801-turnover-beyond-one-fact.md) sooner.

**What is left.** `and_all_her_keys_beyond_her_share` is marked. A bulletin cannot refuse instead: a key that its signer has never seen enrolled may lie on any chain, so only listing the signer herself would cover it, and one revoked thief could then take a whole region's dates for good. An honest admin with over 512 revocations is not forced, though. A larger share for some weeks after her fall was not tried.
