# Bug 62, the rest: an interrupted `import`, `provision` or `export`

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

At full size, an import that was ended every 6 s and begun again stopped gaining. An interrupted `provision` left `store.new` behind, and an `export` that ran out of room left half a bundle, so the disk stayed full.
[A killed `found` or `join`](bug-62-a-killed-found-or-join.md) is fixed.

## Cause

An import sent every part again, from the first. Only the next `provision` removed `store.new`. An export wrote straight to the file that it was given, and left it if it failed.

## Fix

An import notes the hashes of the parts that were stored whole, in the file `importing`, and passes over them when it is run again. If the store lacked them, it would count as caught up at the bundle's end.
So the note has a checkpoint of the log (`/v1/bundles/checkpoint`), and is void after a wipe, a restore, a repair or a compaction. A part with a refused or pending fact is never noted.

Each start removes `store.new`. Before the swap that is half a copy, and after it a store whose facts were all copied. If the store itself is gone, it is moved aside instead.

An export writes `FILE.unfinished`, and renames that when it is whole. A failure removes it. After a kill the next try writes over it, unless it is no bundle or another export holds it.

## Test

The three in `processes/nothing_lost/test_interrupted.py` failed before, and have lost their marks. Three are new: a killed export, another's file, and a store that was put back or wiped between two runs and has grown again. `Filling` in `full_size/test_short_runs.py` is the first case, outside the test command, and has not been run since the fix.
The killed export failed before too, and the last test fails if the checkpoint is ignored.

## What it cost

One request and one small synced file for each part but the last. Each run still reads and hashes the parts that it passes over, and counts them as held already.
After a repair or a compaction nothing is passed over until the store has gained a fact. Apps that post parts themselves must keep their own note.

## The independent check

An import was killed, the second copy removed, and the log overwritten in four places in turn or cut short. Each time the next import brought all ten revocations.
`provision` was killed at each `fsync`, `fdatasync`, `unlinkat` and `renameat2`. No fact was lost, and the next command left no `store.new`. But the old store held more than facts: [bug 115](bug-115-a-provision-loses-a-revocation.md).
The three tests lost only their marks, and one gained an assertion.
