# Bug 878: a failed provisioning leaves a revocation out of the second copy

Status: fixed

**Found by:** the simulator, as `NoRevocationForgotten`: `meetsync-sim --seed 886001106` at commit `5fc9fb65`. **Fixed.** It broke line 3 of [the contract](../../docs/promises.md).

## How it shows
1. A device is provisioned from outside, and its disk runs full halfway. The call fails, but one of the snapshot's revocations has reached the log.
2. It starts on that store, with the disk still full. Once it has checked the store against its second copy, it lists that revocation.
3. Its store is wiped. The revocation is gone for good, although the second disk was sound and had room.

A search of every file after every call found that revocation in the log alone, never in a home or in the second copy. The seed shows no wrong yes. But a witness that has not heard could then give one.

## Cause
`restore` in `ingest/second_copy.rs` marks the store as checked, which lets the device list its facts, and ignores whether the `copy_up_to` that follows has worked.
That first writes the log's tail, since a checkpoint must not be ahead of the log. The full disk refuses, so nothing is copied, and `fill` then fails in the same way.
In the seed the log is durable up to byte 226, and ends at 1,155.

[Bug 876](bug-876-a-full-disk-leaves-a-snapshot-uncopied.md) has the same root. Its fix fills the copy before the home gives the log a tail. Here the tail is there as soon as the check ends.

The tail is the home's. The first check fails, because the full disk does not take a revocation that the copy has and the store lacks. The home then puts that one in the tail, and the second check passes.
The provisioning need not fail: any store that holds a revocation which the copy lacks will do.

## Fix
Copying no longer depends on the log's tail. If the tail cannot be written, everything before it is copied, under a checkpoint at the log's durable end. The tail itself is in the home.
`restore` also fills the whole copy before it marks the store as checked, so nothing is listed first. If the second disk takes nothing, the store counts as checked all the same.
That ends what was left of bug 876, whose extra fill at a start is deleted.

Rejected: a fallback to `append_anyway`, which passed the seed in a crude trial. Its checkpoint matches no store, so each start on a full disk would read the whole file, and grow it.
Also rejected: copying the tail too. The next start would find the copy ahead of the log, and make a sound store catch up.

## Test
`a_tail_that_cannot_be_written_keeps_nothing_out_of_the_second_copy`, which failed as `NoRevocationForgotten` before the fix. The seed passes.
