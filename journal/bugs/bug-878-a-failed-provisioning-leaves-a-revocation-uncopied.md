# Bug 878: a failed provisioning leaves a revocation out of the second copy

**Found by:** the simulator, as `NoRevocationForgotten`: `meetsync-sim --seed 886001106` at commit `5fc9fb65`. **Open.** It breaks line 3 of [the contract](../../docs/promises.md).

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

## The fix to make
If that `copy_up_to` fails, `restore` appends the store's revocations with `append_anyway`, which needs no checkpoint. If that fails too, the store does not count as checked.

This was tried, and not kept, since the code was frozen. The revocation then reached the second copy and came back after the wipe, and the seed passed. No other seed or test was run with it.
The trial was crude. A real fix must append only what the copy lacks, in batches, or each start on a full disk grows the file. It must mark the store as checked only afterwards, and a second disk that is full too must not stop all answers.
The same fallback in `fill` may end what is left of bug 876.

## Not traced
- Whether the tail was the failed provisioning's own, or came from the revocations that the check put back, or both.
- Whether it needs the seed's disk reserve of 0 bytes, or its failed reads. It was not tried with default settings, or with a real program.

## Test
None yet. It should follow the three steps above, beside `a_full_disk_copies_the_revocations_of_its_snapshot`.
