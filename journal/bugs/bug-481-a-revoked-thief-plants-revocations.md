# Bug 481: a revoked thief plants thousands of revocations

Status: fixed.

**Found by:** an independent check of the fix of [bug 314](bug-314-a-cut-off-carriers-teammate.md), which caused it.

**Fixed**, by a bound. A revocation beyond that stayed behind, and is now shelved.

## How it showed

On real daemons, a thief whom all had revoked handed a device the revocations of 30,000 of its puppets in 20 s. A peer on a poor link then needed about 750 meetings for them, and a new device eight instead of one to catch up.
On a tight disk they used up the reserve, and 46 of 50 honest revocations were declined.

## Cause

The refuser took one for each cut-off enrollment that it held, and the thief had chosen that number before its fall. They were stored like any other revocation, in the reserve too.

## Fix

Each fallen subtree has a room (`ingest/orphans/fallen_room.rs`). It is that of the highest revoked key above a key's first enrollment, so revoking a deputy opens no other.

- Of the keys that the fallen one enrolled, the 32 that this device heard of first always have a place. Puppets that it hears of later cannot push those out. Ones that come with the team, or before it, can ([bug 621](bug-621-puppets-among-the-first-enrolled.md)).
- Any other is taken while fewer than 32 others there have been revoked since the fall. That is counted from the store and the spare, so no call or restart renews it, and what came from other devices counts.
- What has no room is not stored. The commit checks again, under the lock of the list of orphans.
- None goes into the reserve. All that have a place wait in the spare ([bug 620](bug-620-a-tight-disk-keeps-one-lot.md)). The spare stores no revocation that was passed over, and whose key is cut off, until the disk has room.

With that alone, the rerun showed that a waiting puppet with 600 cut-off enrollments made the device no witness for anything. Those of a key with no live one now do not count (`ingest/declined.rs`).
In the first case the thief planted 64, both peers needed two meetings on the poor link, and the tight disk stored all 50 honest revocations.

## Test

`thieves/bounded_floods/cut_off_room.rs`. `a_revoked_thief_adds_…` in `cut_off_keys.rs` demanded that all 600 be taken, and now demands the bound.
The lab's judge allowed such a revocation from a stranger or a cut-off subkey too. It now asks for a member that is revoked or cut off (`from_a_stranger_or_a_subkey_…`).

## What it cost

- A refuser needs its list of orphans before it asks for a cut-off key ([bug 299](bug-299-a-meeting-waits-while-orphans-are-listed.md#what-is-left)). It asks first for the trusted keys that have been named, but those that are named later wait for that.
- On a tight disk a lost teammate's revocation waits in the spare, and is not passed on until there is room.

## What is left

Once the room is used, by the thief or by many honest revocations in a fallen region, the others go on [the shelf](bug-621-puppets-among-the-first-enrolled.md#fix). These cases are open, each with a test that is expected to fail.

- A disk that is down to its reserve shelves nothing, and the carrier is told to call again. (By reading, it is not told if it names over 2,048 keys and none of its last list is wanted.) It cannot tell that key from one more puppet, and the reserve is bounded. `a_tight_disk_keeps_a_late_…`
- The shelf is one file in `store/`. A wipe, a restore or damage loses what it held. A copy on the second disk would mend that, but was not built: it needs a cap of its own, or a thief could fill the disk of the second copy. `…_the_loss_of_the_shelf`
- A record that no read has got since the start counts as lost until one does. Its key is not known, so the only refusal would be about every key that is enrolled later, for as long as one sector is bad. `a_record_that_is_unreadable_since_…`
- Nothing is offered from the shelf ([bug 785](bug-785-an-unpaid-revocation-is-never-passed-on.md) only answers a peer that trusts the key), and its holder still counts as a witness. So a neighbour that has met it says yes once a live sponsor enrolls the key again, until it meets the holder again. `Neighbour` in `processes/test_shelf.py`.
  The holder cannot tell that revocation from a puppet's. To pass all on is this bug again: 30,000 of them cost a poor link 750 meetings. To pass on some lets the thief choose which. To be no witness while the shelf is in use lets one revoked thief stop answers everywhere, since any sponsor can enroll the key.
  They could cross from shelf to shelf after all else, outside what makes a meeting complete. That would narrow the gap, and not close it while a thief's junk goes first. It is a new exchange, and was not tried.

The room is each device's own. A thief can leave other revocations on each device that has none of them yet, up to 64 on each, and those cross as orphans ([bug 145](bug-145-a-flood-of-names.md)).

## With the home

The shelf is gone. Those beyond 64 are quiet: in force, kept twice, and not offered. A tight disk keeps their names. A neighbour can still say yes, which is limit D. See [the home](../decisions/home.md).

## Offering the quiet ones

**Tried, and not kept** ([patch](bug-481-offer-quiet-ones.patch)). It brings back the flood: 600 of a revoked thief's revocations count where 59 did, and three tests of the bound fail.
The holder cannot offer only the honest ones. In one history a carrier hands over what the admin signed before her theft, and in another her thief has signed the same bytes about a puppet. Only the signer vouches for the date.

## Why it stays open

[A design that ends it](../rejected/origins-and-closings.md) failed its review, as did five smaller changes. That entry also has the times in which gossip heals it.

## Passing them on to those who know the keys

[The cross-check](../decisions/cross-check.md) hands each quiet revocation to any peer that holds or has compacted an enrollment of its key. The peer stores it as if the cut-off caller had brought it: within the room of 64 or else as quiet, and never in the reserve. No offer names it, so a device that does not know the key hears nothing of it. For that device the case is [bug 13](bug-13-revocations-left-behind.md).

**This brings back a part of the flood, on purpose.** Each device that holds a revoked thief's 2,000 puppets now takes their revocations once, in 464 KB where it took under 20. Its meetings with a holder are reported as cut until it has them all. What made the flood a bug stays fixed: agreements and catching up do not wait, a new device takes none, and a tight disk asks for none. No refusal is added.

The tests are `what_a_cut_off_caller_has_left_reaches_…` and the two behind it, in `thieves/revocations_cross/carried/cross_check.rs`. Three tests demanded that a peer with the enrollments gets at most 64: in `planted.rs`, `datagrams.rs` and `quiet.rs`. They now demand that of a peer without them, and that the first peer gets all and lists at most 64.
