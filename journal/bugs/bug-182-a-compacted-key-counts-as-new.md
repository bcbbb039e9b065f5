# Bug 182: after a compaction, `enroll` takes a cut-off key for a new one

Status: fixed

**Found by:** an independent tester.

## How it showed

A root revoked an admin, and compacted. A tablet of that admin asked to join with `--keep-key`, and `enroll --yes` signed without `--even-if-known`. Without the compaction it refuses.

## Cause

The compaction drops the key's only enrollment, so its standing is `unknown`. A sponsor that never held that enrollment is in the same state. Once enrolled, the key has its place in any live roster that still lists it. A key that was itself revoked is still refused.

## Fix

Before its swap, a compaction adds the first 6 bytes of each key whose enrollment it drops to the note `dropped-keys` (`store/dropped_keys.rs`). `enroll` and `enroll-all` treat such a key as cut off, as they did before the compaction. Apps have `Device::dropped_by_compaction`, and `dropped` in `POST /v1/summaries`. No verdict reads the note.

The rule of [bug 137](bug-137-a-cut-off-asker-is-unknown.md) was turned down, since every enrollment would then need the flag.

## Test

`KnownKey` in `processes/never_forgotten/test_two_faults.py`. Its first test failed before, and has lost its mark. A second has a batch, a second compaction and the cure.

## What it cost

6 bytes on the disk for each dropped enrollment, up to 6 MB, which `enroll` reads twice. With a million noted, one new key in 280 million is taken for a known one. The first version kept 8 bytes, and failed `it_drops_the_junk_and_frees_its_allowance`, whose limit is unchanged.

**What is left.** The guard is a reminder, for keys that this store has seen. A sponsor that never held the enrollment cannot know the key, since cut-off facts do not travel. The same goes for one that compacted under an earlier release, that has lost the note, or that has dropped a million other enrollments since.

## The independent check

With real processes the guard outlasted a kill and a repair, but not a provision: bug [295](bug-295-a-provision-forgets-the-dropped-keys.md). A note that is overwritten with junk was lost without a word, as said above, until [bug 726](bug-726-enroll-goes-without-the-note.md).
Only read: the console enrolls by the same command, and a compaction never resumes, so no keys are lost that way.
