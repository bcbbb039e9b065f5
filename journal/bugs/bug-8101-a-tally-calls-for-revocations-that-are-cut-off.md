# Bug 8101: a tally called for revocations that are cut off

Status: fixed

**Found by** the simulator, in seed 74 of `--resuming`. [Announcing around the crowds](../decisions/around-crowds.md) bred it, and no release had it.

The store's list of the latest revocations keeps a key after its sponsor is revoked. A device pushed such a key's revocation when the peer's tally was lower than its own, although the key had no live enrollment. That wasted airtime on a revoked thief's junk, against promise 3. No answer was wrong.

`Openings::beyond_tally` now pushes only the revocations of keys with a live enrollment, as the announcement does. The test is `nor_in_100_seeds_of_phones_that_are_killed_and_booted`.
