# Bug 4260: a bulletin cleared a key that its signer held revoked

Status: open (wrong yes). A bulletin lists only 256 of the revoked keys that have no live enrollment at its signer, and clears the others.

**Found by** an independent check of the core. **Partly fixed.**

A root and a coordinator got a new tablet's revocation by QR code, without its enrollment. Their later bulletins cleared it, so a depot with `news_within` went on serving the thief.

A bulletin listed only marks, and a revocation with no live enrollment has none. It now also lists the first orphans that a meeting would offer, in a sixteenth of its places (256). That covers a key that is cut off at the signer and handed over elsewhere. Listing a revoked key refuses nobody honest.

Test: `a_bulletin_lists_a_revoked_key_whose_live_enrollment_only_others_hold`. A bulletin grows by up to 1 KB.

**Open** beyond those 256. Listing all would let any thief swell every bulletin to 16 KB, and still end at limit D. The marked test is `also_among_more_orphans_than_it_lists`.

**The attempt.** [This patch](bug-4260-all-orphans.patch) lists further orphans in all the room that the marks leave, and the marked test then finds no key cleared.
But a stolen admin who had enrolled and revoked 4,000 devices made another region's bulletin 16,173 bytes long, even after her own revocation. Every whole device stores each bulletin, outside her allowance, which breaks promises 7 and 11. So it was undone.
Listing the revocation's signer instead does not help: the key's live enrollment may lie below another sponsor.
