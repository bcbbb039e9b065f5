# Bug 314: a cut-off carrier does not hand over the revocation of a teammate

Status: fixed, within its fallen subtree's room

**Found by:** an independent check of the fix of bug 20. It is older than that fix.

**Partly fixed.** It is open for a key of which the peer holds no enrollment.

## How it showed

On real daemons, an admin revoked a lost tablet, told one other tablet, and was then revoked itself. That tablet called a depot, and was refused. The root then enrolled the lost key, and the depot said yes. With the admin left alone it said no.

## Cause

From a refused peer a device took only the revocations of keys that it trusted. The lost key was cut off there. So this is [bug 13](bug-13-revocations-left-behind.md), with a carrier that gets no meeting.

## Fix

The refuser also asks for the named keys that are cut off (`meeting/last_words.rs`), and stores their revocations (`ingest/cut_off.rs`). No message has changed.
It cannot tell the honest tablet from the thief, so the first bound was the one that orphans have already: the enrollment that it holds has paid for one revocation, and a thief can add no enrollment after its fall.

- Trusted keys are asked for first, and only 16 others in a turn while more may be named. So junk does not delay those.
- Only what was asked for is verified, and a forged one ends the hearing.
- If the disk declines them, one message's worth waits in the spare, and the carrier's report says to call again. Keeping all would let a revoked thief overflow the spare, whose mark stands for the whole network after a compaction.

## Test

`a_cut_off_carrier_hands_over_the_revocation_of_a_teammate` in `thieves/revocations_cross/cut_off_behind.rs` was expected to fail, and is unchanged. `cut_off_keys.rs` beside it has a flood, a restart, a full disk and a lying peer.
The case was staged again on real daemons, under the strict check. It gave a wrong yes before the fix, and none after.

Three judges allowed no such revocation outside a full meeting. Each now allows one from a refused peer, if the taker holds an enrollment of its key: the simulator's `CutOffTaken` (if it was named and asked for on that link), the lab's `count_needless_revocations`, and `checker/judge/travel.py`. The last two have a test of both sides of that rule.

## What it cost

A revoked thief could now revoke all the keys that it had enrolled, on a device that held their enrollments. That was [bug 481](bug-481-a-revoked-thief-plants-revocations.md), whose fix gives each fallen subtree a small room.
If it revokes its honest team, their rescue needs `--even-if-revoked`.

## What is left

The revocation of a key of which the peer holds no enrollment stays behind: one that it has not heard of yet, or has dropped in a compaction. That ends when the carrier is rescued, or its facts are exported. `…_a_key_that_its_peer_does_not_know` is expected to fail.
Such a revocation is the same bytes as one of a key that the thief has just made up, and the thief can fill any room for those first. So some case is forced.
But while the thief keeps still, the rooms for orphans could take it. That was not built: any revoked key could then fill those rooms on every device, with no stock and no accomplice, and another way on each. That is bug 145, which revoking the thief would no longer stop from spreading.

## Keys that the peer does not know

The refuser now asks last, and once, for up to 256 named keys that it does not know. It takes a revocation if it knows the signer, the signer is revoked or cut off, and that fallen subtree has one of its 32 places left (`ingest/orphans/fallen_room.rs`). These are the places that a thief could already fill with keys that it had enrolled, so no bound has grown, and no message has changed.

| tried | outcome |
| --- | --- |
| from any refused peer | Not built. A stolen tablet would gain 32 places that it has not got today. So a peer that is itself revoked is not asked. A revoked admin can still pass for a cut-off device, by enrolling one |
| also those of trusted signers, in the orphans' rooms | Built and taken out. A cut-off peer then brought 7 revocations of ordinary subkeys, which `a_cut_off_peer_gets_the_revocation_that_decides_it_…` forbids. Their signers can pass them on |
| also those of unknown signers | Not built. Anyone can make those up, and would fill the room that all strangers share |

The marked test passes unchanged. `a_revoked_thiefs_puppet_plants_no_more_…` holds the bound over three calls. The simulator's `CutOffTaken`, the lab's `count_needless_revocations` and `checker/judge/travel.py` allow this case.
What is left is limit D: the thief was first to the 32 places, or the signer is unknown too.

"No bound has grown" was wrong for a thief that is not yet revoked: see [bug 1041](bug-1041-each-revoked-deputy-is-a-new-room.md).
