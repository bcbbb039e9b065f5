# Bug 207: a thief can use up the search for remnants

Status: fixed

**Found by:** an independent check of the fix of bug 4.

## How it showed

A daemon lost one sector of its log, with twelve enrollments, together with its index and its card files. It held the roster of an honest admin that listed two of those keys. That roster is [rebuilt](bug-04-collateral-damage.md#remnants) once the enrollments are back, and was within a second.
It was not if the stolen admin of another team had done either of these:

- It enrolled 300 devices, which came between the repair and the lost enrollments. As many honest enrollments would do the same.
- It enrolled 100, and had earlier signed 20 rosters that each listed five of the lost keys. With 100 and no rosters, the honest one came back.

With 64 members in each of the thief's rosters, the searches took 7 s of the processor. Rosters of 1,005 members used up nothing.

## Cause

All signers share the search's 256 enrollments and its million tries, in the order of the log (`store/log/remnants.rs`).

A search cannot be shared fairly either, since a lost signer's place in the tree is not known. And a roster with 24 of 256 lost keys has over 10^33 choices, which was the rest of [bug 4](bug-04-collateral-damage.md).

## Fix

There is no more choosing. A packed record now ends with **hints**: the first 4 bytes of its `via`, and the first 6 of each member that has a card (`store/log/hints.rs`). The index gives the enrollments that begin so, wherever and whenever they came.
So each remnant is rebuilt by itself, usually in one try, and the limits of 256 enrollments, a million tries and 4 MB are gone.

- Maintenance takes 1 MB of the gaps at a time, and notes how far it has got. While any remnant is left, a new enrollment starts another pass from there. Every repair starts one too, so a second repair forgets nothing.
- Every position in a gap is tried, so a planted record hides none.
- A record counts only if its hints are those of its fact. Otherwise they would be unsigned bytes with which a planted record could cover a true one.
- A compaction drops the gaps. It now finishes the search first, and if remnants are left it fails with `not_caught_up` until the device has caught up.

## Test

In `library/store/faults/only_copies.rs`, both `a_thief_cannot_use_up_the_search_…` and `nor_does_the_loss_of_a_file_and_of_every_copy_of_its_signer_summaries` pass unchanged. They were expected failures.
Beside them are 5 MB of remnants in short runs, a second repair, a member whose own sponsor stays lost, rosters with no cards, and a compaction. Each fails if no remnants are looked for, and those for the member and the compaction also fail without just their own rule. So does `a_record_with_a_false_hint_…` in `library/store/packing.rs`.
2,100 fresh seeds with wide damage passed.

The planted roster in the unit test of `store/log/correction.rs` has got hints, so that it still has the shape of a record.

The simulator's own reader of the log knows the hints. It accepts that refusal of a compaction from a device whose disk was corrupted and that has not caught up. It still lets a repair lose such records for the moment, and does not check that they come back by this way and not from a peer.

The larger records made `nor_is_more_in_memory_after_any_commit_on_the_way` fail. A commit of overdue facts took 512 KB of those and as much again of what waited for them. It now takes 512 KB in all, and the test is unchanged.

## What it cost

4 bytes for a subkey's enrollment, and 100 for a roster of 16. With 3 million facts as generated, a store now takes **292 bytes a fact, against 258**: 205 in the log, 85 in the index and 1 in the card files. Format 14 has changed, so stores of its earlier, unreleased form cannot be read, nor can worlds that the lab has cached in that form.
A remnant whose enrollment never comes back costs a pass over the gaps behind it at each new enrollment, until a compaction.

## Limits

- A roster gets 256 tries. A thief that wants more for an honest one must find, for nine of its members, a key with the same six first bytes: about 2^44 keys for each.
- Once the device had caught up, a compaction dropped the remnants that were left. It now [carries them over](bug-372-a-compaction-drops-remnants.md).
- Records of format 13 have no hints.
- Answers waited only for the first pass after catching up. They now [wait for each](bug-371-an-answer-before-the-remnants.md), and only an enrollment that is wanted starts one.

## The independent check

The five runs with real daemons that first showed it were made again. The honest roster was back within a second in each, for 0.03 s of the processor.
Two of the fix's limits lost acknowledged facts, and are mended: [an allowance](bug-320-remnants-over-an-allowance.md), and [a late conversion](bug-321-a-late-conversion-drops-remnants.md).

- **The refusal of `compact`** ended on real daemons after a meeting beside a full subtree, after `declare-current` on a device that was alone (which then dropped the remnant), and on a full disk once that had room. A compaction needs that room anyway. Its message names those cures, but not that records would be dropped.
- **Collisions:** with the lookups cut to one byte of a `via` and two of a member, the tests of `only_copies.rs` still passed. No true collision was ground. A forged remnant with good checksums is not taken, which is now a test.
- **A compaction beside maintenance** kept all of 8,500 remnants in 14 runs. By reading, maintenance could still take the next step in the instant between two of the compaction's, which then went ahead without the rest. Its search no longer asks whether maintenance has looked. No test can stage that instant.
- **The simulator** accepted the refusal from any corrupted device that was not confirmed, which was wider than the rule. It now does so only if the device has not been seen to catch up. It still does not know whether a remnant is left.
  A second check read that: a status that says caught up ends the excuse, so it is as strict as the rule in that half. A refusal with no remnant left would pass.
