# Bug 4000: a kill after a failed write of the seal counts as a boot

Status: fixed

**Found by** the simulator: 3300000888 with `--at-home`, and 3300000220 and 3300000739 with `--resuming`. No answer is wrong.

A seal that cannot be renewed is removed, or made hollow, so that no older backup passes for current. Maintenance writes it again within ten seconds of the disk's recovery. A start before that waits for a second word, as after a boot. If all witnesses lie in one branch, that needs an operator, which is [bug 2602](bug-2602-witnesses-of-one-branch-need-an-operator.md).

At first no fix was built. To keep the old seal would let a backup that lacks a revocation vouch for itself. A hollow seal has 18 bits, all of which tell a copy. To try again at every job would only shorten the ten seconds, and in the third seed the disk still failed at the kill.

For a while the judge took such a start for a boot. That was undone by [an independent check](../checks/check-of-the-homes-label.md): the old judge was right, since promise 10 lets no kill need an operator. The change only let these seeds pass, under another bug's name. Any earlier failed write of any file satisfied it, and it held for the rest of the run.
So about one seed in 500 to 1,000 with those options fails with "needs an operator, and has not lost every copy".

The marked test is `a_kill_after_a_failed_write_of_the_stamp_counts_as_no_boot`.
Seed 66 with `--at-home` failed the same way, until the fix of bug 4051 changed its story. It is judged with the other 299 again.

Four later seeds were traced by looking at the seal before each start. In 7000426 with `--resuming`, and 7004441 and 7100855 with `--at-home`, it was hollow. In 7003823 with `--at-home` it was missing: the disk was full, and a kill came between the removal of the old seal and the renaming of the new one. A second try right after any failed write would cure only the two seeds in which exactly one write fails, so it was not built.

## A hollow seal now vouches too

The seal's own length cannot say in which mount the store was vouched for, or a boot would make it look like a copy. So a second empty file does, `seal-mount`, whose length is derived from the seal's birthmark and that mount (`revocations/seals/file.rs`). A copy has another birthmark and an image another mount. Either matches once in 258,000 times, as for the hollow seal itself.

This needed one more step. A backup made of hard links holds the very files, and an old seal is spoilt by a write, which a hollow one has no block for. It is now cut to nothing if that write fails.

The marked test is unmarked, and `seals/hollow.rs` has a boot, a backup and one of hard links. Of the seven seeds above, two still failed before this change. 7004441 now passes, and so does 6100290 with `--at-home`, which a fresh run had found.

**What was left** was seed 7003823, in which the seal is missing. A hollow seal that is renamed over the old one would close that gap. It was not built, since it reorders the steps that guard against backups, for a stop that is rare and safe.

**Cost.** No refusal, and one more empty file after a failed renewal.

## The hollow seal is renamed over the old one

Seed 7003823 still failed, so that was built after all. After a failed renewal, the hollow seal and its `seal-mount` are made under temporary names, and then renamed into place, the seal first. A start accepts the mount's file under either name. So a kill at any step leaves the old seal or the hollow one, and both vouch. The old seal is spoilt afterwards, as after a renewal that has worked, so the order that guards against backups is kept. The second try on a full disk now replaces the hollow seal, and spoils that too.

The seal is still removed if no hollow one can be made: on a disk that takes no new name, or has no birthmarks. Nothing can vouch for the store there. Two kills in a row, the first between the two renamings and the second just before the next ones, would also count as a boot.

`seals/hollow.rs` kills the device at each step, with an old seal that is whole and with one that is hollow. The seed passes too, but the new steps may have changed its story.

**Cost.** A renewal that finds no room twice makes two hollow seals, and syncs the folder once more.
