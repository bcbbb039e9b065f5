# Bug 2601: a complete meeting leaves a quiet revocation behind

Status: fixed

**Found by** the simulator, once [limit E needed a full subtree](../decisions/narrower-excuses.md). **Fixed.** It broke the brief's demand, and B16.

A peer sends an enrollment and its key's revocation. The subtree is full here, so the enrollment is declined, and the revocation is stored as quiet (`ingest/delivery.rs`). The device then meets a third, which has neither. That meeting is `complete`, and the revocation is not offered.
If the third later gets the enrollment from a witness that has not heard, it trusts the key.

It takes no flood of orphans, so it is not limit D. Nor is it limit E: the third device may have room. It showed in 14 of seeds 0 to 999. The judge had passed it whenever the carrier had ever had small allowances.

**Fix.** Such revocations are offered like any orphan, and so bundles carry them too. The taker counts them in its usual rooms.

**A wrong turn.** The first fix offered every quiet revocation whose key has no enrollment. After a wipe or a compaction that includes the thousands which a refused thief has planted ([bug 481](bug-481-a-revoked-thief-plants-revocations.md)), and two tests of that failed. A full subtree cannot leave more than the quiet room holds. So a signer's are offered only if they fit that: 256, and 256 for all signers that are not known.

**Tests.** The simulator's judge no longer lets this pass, so `nor_in_300_seeds_whose_faults_aim_at_the_wal` takes the place of the marked test. `a_thief_stays_within_its_allowance_…` now demands that a third device gets the quiet ones too.
The test of migration demanded that an old store's 30 such revocations stay behind. As `what_was_shelved_is_not_offered_now` it demands that exactly those 30 more cross.

**Cost.** No refusal. Up to 512 orphans more from one full team cross once. A wiped or compacted device passes on up to 512 that were planted, besides the 64.
