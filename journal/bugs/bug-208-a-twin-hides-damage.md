# Bug 208: a twin that is behind hides damage to the spare

Status: fixed

**Found by:** an independent check of the fix of bug 110, by reading. A check of the fix of bug 168 staged it.

## How it showed

A daemon's log took no write, and a revocation waited in both files of the spare. Then the twin failed. That revocation was stored, and a second one was declined and took its slot. The daemon was killed, and a bit of that slot flipped.
After the start it still counted as caught up, and said yes for the second key after a meeting with a witness that had not heard.
If the twin's slot was empty instead, it noticed the loss and had to catch up again. That same witness then sufficed for a yes too, since the only copy was gone. Neither revocation had been acknowledged.

## Cause

A slot that is intact in either file counts as undamaged, and nothing says which of the two is newer (`store/spare.rs`).

## Fix

Each file ends with a **stamp** (`store/spare_stamp.rs`): a count of the writes, and a digest of what the spare held after the last. The first file's stamp is *open* from before a write until that is synced. The twin's is written after its slots.
A start holds the intact slots of either file, and of both together, against the latest stamp. If none of the three matches, something is missing:

- With a closed stamp it had been kept, and is lost. That leaves a mark on the whole network, as damage to both files does, so witnesses that have not heard bring no yes. It also shows a zeroed table, which no slot's checksum can.
- With an open one a write was cut short. A damaged slot then leads to a catching up, or to that mark if the other file has anything there.

A first draft closed the stamp of a write that followed a failed one. What had landed of that then passed for a loss, so the stamp now stays open until those slots are written again.

## Test

`and_one_whose_twin_still_holds_an_earlier_revocation` in `thieves/spare.rs` was the expected failure, and is unchanged. `thieves/spare_stamps.rs` asks that no yes follows, with either file behind, and that a power loss or an error at any write leaves no mark.

## What it cost

Each change to the spare takes five syncs of a file instead of two, and each file is up to 4 KB longer.

**Left:** if the twin is behind and the other file is lost with its stamp, nothing shows that it was ahead. That is the loss of [every copy](bug-69-what-was-ever-held.md). Damage to the only copy, together with a write that was cut short, passes for a torn write.

## The independent check

Random crashes in a row, on the library, left [false marks](bug-302-two-crashes-mark-the-network.md). And files that were deleted under a daemon [got only the later changes](bug-301-a-new-spare-got-only-the-changes.md). Both are mended.
After that the real program was killed twice at each second write to the spare at its start, up to the 33rd, and had its writes and syncs fail. All six revocations that waited were stored in the end, with no mark. The test that was the expected failure lost only that attribute.
