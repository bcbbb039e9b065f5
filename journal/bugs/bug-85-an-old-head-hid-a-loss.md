# Bug 85: an old head hid damage to the log

Status: limit C. **The loss of a commit can pass for a power cut.** That takes two faults together: every file in both folders except the log is restored to its state before the commit, and the log is truncated or damaged within that commit. A power cut during the commit leaves exactly the same files. If a device refused after every such power cut, a team that loses power together would be left with no witness.

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

With an old copy of the head and one spoilt byte in the first of three later commits, a start dropped all three as a torn write. The device still counted as caught up, and so was a witness.

## Cause

Both copies of the head lie in one file, and nothing else said how much had been acknowledged.

## Fix

After each commit a third copy is written to the file `acknowledged` (`store/head.rs`). It counts if it is of the same store and ahead of the head. It is written only once the head is durable, so it never claims too much, and needs no sync.
The damage is then found and repaired like any other: one bit is corrected, the later commits stay, and after a loss the device has to catch up.

We did not count every discarded tail as a loss. Each power loss in a commit would then end a device's catching up, and a team that lost power together would have no witness left.

## Test

`library/store/faults/old_head.rs`. It was seen to fail without the fix. Its controls have old heads alone, and a kill, a power loss and an error at each step of a commit.

## Tests that were replaced

- `damage.rs` lists `acknowledged` among the files whose damage is harmless, as the head is.
- `a_repair_does_not_take_the_word_of_a_head_older_than_the_manifest`, `an_outage_while_commits_beyond_an_old_head_are_recovered` and `smuggling.rs::nor_is_one_taken_that_comes_before_any_sign_of_damage` put back an old head. They now also remove the third copy, so that they reach the same code, and assert the same.

## What it cost

One write of 24 bytes a commit, and no sync.

**Left, and forced:** if the third copy is old too, and the log is cut within the first commit behind it, the files are byte for byte those that a power loss in that commit leaves. That is an expected failure, `a_loss_is_noticed_though_every_copy_of_the_head_is_old`.
A power loss before the system has written the third copy back makes it old. A third sync in each commit would prevent that, and we did not pay it for a case of three faults. So the simulator, which cuts the power before it puts a file back, keeps its excuse.

## The independent check

On real daemons it tried all 45 pairs of ten faults: an old head, an old or missing third copy, an old manifest, a flipped bit, a spoilt byte, a cut log, and a lost index, card files or second copy. An audit and a kill followed each.
No device that had lost a fact counted as caught up, and no revoked key came back. The argument for what is forced holds for a log that is cut. A spoilt byte in the first commit behind three old copies is no different, but later whole commits behind it would show that it was no torn write, and are not looked for.
The changed tests reach the same code as before, and assert the same.

## Later commits are now looked for

**Partly fixed.** A start searches what lies behind the last whole commit. If an intact record follows the end of another commit there, that is damage: the repair keeps them all, and the device catches up. The test is `whole_commits_behind_a_spoilt_one_are_kept_though_every_copy_of_the_head_is_old`.
One write can hold several commits, so a power cut that kept only its later pages cost a meeting too. That was [bug 2151](bug-2151-a-power-cut-counted-as-damage.md), and a blank sector there now passes for a power cut.

**Left:** a cut log behind three old heads, as above. So is a spoilt last record with only one commit behind it, which looks like one torn commit.

## A copy in the second folder

**Partly fixed.** Each commit now writes those 24 bytes there as well. If they are ahead of the log at a start, the device has lost facts.
With bytes behind the last whole commit that is damage, and the repair keeps what is intact. With none, the manifest notes the loss, and there is no repair. The copy is then set back, so that catching up ends the refusal. No thief and no power cut can put it ahead.

`a_loss_is_noticed_though_every_copy_of_the_head_is_old` is unmarked. Beside it are blank and spoilt ends, and a whole old store.

**Cost:** one more write for each commit, and no sync. A lone founder who puts an older `store/` back needs `--handed-in-again`, as after any other loss.

**What is left is forced.** Let every file but the log, in both folders, be as before a commit, and the log end within it. In one history that commit was acknowledged, and four copies went back. In the other the power failed during its first write. The files are the same.
To refuse in the first is to refuse after each such power cut, and devices that all lose power in one meeting would then have no witness for good. A power cut can make the two unsynced copies old, so it takes that, an old `head` and damage to the log. A third sync in each commit would narrow it to an old second folder.

### An independent check of that argument

**It holds where the copies were put back.** The files of the two histories are the same, and a refusal after every torn write would leave a team that loses power together with no witness.

**It does not hold where a power cut made the two unsynced copies old.** Those files are the same only because we leave out a sync. That is a cost, so this bug is **partly fixed**. The case still takes a power cut within the system's time for writing back, an old `head` and damage to the log. By reading, the second folder also says nothing about commits of release 0.2.0, or about those since it was replaced under a running device.

## A third sync: built, and not kept

A patch syncs the second folder's copy before a commit is acknowledged, unless the home has all its records. Its test, with a power cut, an old `head` and a cut log, fails without it and passes with it. An ordinary commit then waits for three syncs in a row, and not two.

With it, seed 6 of `--wide-damage` failed as `Durable`: after an old disk, a repair and a last power cut, a device lacked a revocation that it had acknowledged. The seed passes without the patch. **That was not traced,** and may be an older bug that the patch only brings into this seed. So the case stays open, with a fix left to finish.

An independent check then traced it to [bug 5500](bug-5500-a-repair-kept-unsynced-records.md), which is fixed. With that fix the seed passes under the patch. The patch is still not applied: it came too late for a wider run.

## The third sync, kept

A commit now syncs the second folder's acknowledgement before its callers are told (`store/group_commit.rs`). Unlike in the patch, that comes after the commit is visible, and outside every lock. So it holds up neither the next commit nor a revocation: revocations alone are still in force after one round of syncs and make no further one, and those beside other facts after two, as before.

`so_is_one_after_a_power_cut` fails without it. `a_commit_and_its_maintenance_make_few_syncs` pinned the old counts, and now pins 3 for a plain commit and 7 for a mixed one. A revocation's 8 are unchanged.

**Cost.** No refusal. The callers of a commit with facts other than revocations wait for one more sync, about 10 ms on a phone. That was not measured. If the sync fails, the commit still counts.

That sync has since moved [into the second round](../decisions/cost-of-a-commit.md).

**What is left** is the forced case above, which the independent check upheld. Its marked test is `so_is_one_though_the_second_folder_is_old_too`.
