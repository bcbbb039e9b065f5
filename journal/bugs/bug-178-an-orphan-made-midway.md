# Bug 178: a revocation that became an orphan while it crossed was left behind by a complete meeting

Status: fixed

**Found by:** the simulator, in seed 175012083 at `bae37be`.

## How it showed

A meeting was called complete, and one side still lacked a revocation that the other had held from the start.

## Cause

The holder sent it, since its key was enrolled. The taker had just heard from a third device that the key's sponsor was revoked, and so dropped it, and said why.
By then the holder had named its [orphans](bug-13-revocations-left-behind.md), without this one. There was a second round only where subtrees were left out.

## Fix

The leader begins a second round too if all is agreed, the fingerprints of the revoked keys still differ, and it has learnt of a revocation outside the first round since that began (`UnattachedSwap::poll`). It does not call the meeting complete until it has looked at that.

## Test

`thieves/revocations_cross/carried/midway.rs` lets the sponsor fall at each flight of a meeting, and failed without the fix. The seed passes. It was not shown on real daemons, where it needs a race.

## What it cost

One more round in such a meeting. A first version began one wherever a bound kept an orphan back, which `no_piece_of_a_revoked_keys_flood_…` showed to cost too much. No message has changed.

An independent check let the sponsor fall at each flight, in the library, with 1 or 200 other orphans on either side. Every whole meeting brought the revocation.

## What is left

The follower could take the meeting for complete if the link went just between the two rounds ([bug 217](bug-217-cut-between-two-rounds.md)). By reading, a sponsor that falls during the second round brings no third. The next meeting with a holder brings the revocation.

## Two falls in one meeting

That case was staged: the first sponsor falls, the holder hears of a second sponsor, and the taker of that one's fall, at every choice of three flights (`so_does_one_in_which_a_second_sponsor_falls`). Complete meetings left the revocation behind in two ways, and the test fails without either fix.

- The holder's answer to the taker's enrollment stood in for the new enrollment too. The taker dropped the answer, and the holder had no orphan to offer. An enrollment that the peer has not sent now always goes (`meeting/late.rs`).
- The taker dropped the revocation after the holder's last offer. Once orphans have been named, it now takes such a revocation as an orphan, in the same rooms (`Inbox::take_late_unattached`). The simulator's `CutOffTaken` allows that.

**A wrong turn.** The first fix called a meeting cut if a sponsor fell during the second round. It cut 6 staged meetings that had lacked nothing, and missed the first way. A side cannot tell which falls its peer had heard of when that made its offer.

## A fall in the last round

The known issues still listed this case, from reading. It was staged (`so_does_one_in_which_two_keys_lose_their_sponsors`): two sponsors fall at every pair of flights from the third to the thirteenth, up to six apart, on the holder or the taker, with either as leader and the enrollments on either side.
All 420 meetings were complete, and none left a revocation behind. No code was changed, since the two fixes above cover it. The simulator's judge demands the same of every complete meeting. **Fixed.**
