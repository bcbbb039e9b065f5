# Bug 11807: a leaver's revocation ends the wait for revocations in a full subtree below her

Status: fixed.

**Found by** reading, during the fix of [bug 11800](bug-11800-a-deputy-passes-an-awaited-revocation.md).

**Cause.** A wait that rests only on a peer's word ends when its subtree is cut off. So does any wait for the leaver's own whole subtree. That is how the revocation of a thief ends the refusals that her flood or her false account has caused.

**Fix** (`ingest/awaited/handed_over.rs`). The entry remembers the peer that gave the account. It outlasts a revocation above its subtree if that peer is still trusted, and the key at its top was really enrolled there and is trusted by another chain. It stays in the list for its period even while that is not so, since a leaver's revocation crosses ahead of her successor's enrollments. A thief's own account ends with her revocation.

**Tests.** `nor_once_the_leaver_is_revoked`, `a_wait_on_a_peers_word_takes_in_a_handover_which_comes_later_and_ends_after_a_period` and `a_stolen_leavers_false_account_ends_with_her`, in `thieves/witnesses/second_sponsors.rs`.

**Cost.** Below that key, enrollments that have reached the device since the account are refused for one period after the leaver's revocation. That includes the copies of the handover, but not a standing deputy's earlier ones. A stolen leaver can bring this about for her own teams, by filling her region so that an honest carrier's account leaves their revoked keys unnamed.

**What is left** is [bug 12452](bug-12452-a-wait-ends-with-its-carrier.md).
