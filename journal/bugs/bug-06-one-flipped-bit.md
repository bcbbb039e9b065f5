# Bug 6: one flipped bit destroyed the only copy of a fact

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

An admin signed a roster, and one bit of its record flipped before any meeting. The roster was gone for good (scene `flip-roster`).

## Cause

A repair gave up any record that failed its checksum.

## Fix

A repair corrects the bit. Keeping the device's own facts twice would not have been enough: it may also have the only copy of what an operator or a wiped peer gave it.

A record of format 14 has a checksum of its own bytes, beside that of the fact. The repair tries each bit against it, verifies the signatures of the fact that results, and writes that one byte back (`store/log/correction.rs`, `store/restoring.rs`).
The log is then as it was, and the device stays caught up.

## Test

`library/store/packing.rs::a_flipped_bit_costs_nothing` flips a bit in every byte of a log with every form of record. `library/store/faults/only_copies.rs` has the roster, many bits at once, and a bit beside an earlier gap.
The scenes `flip-roster` and `flip-revocation` lose a fact with the old program, and none with the new. The simulator and the history checker now excuse no loss after one flipped bit.

The stricter simulator then found an older fault (seed 71004889). A repair took in the file that a failed compaction had left, without syncing it, so a power loss damaged the store again. Such a file is now written again and synced first, and `only_copies.rs` has the case.

## Tests that were replaced

These are for bugs 4, 5, 6 and 8.

| where | what changed, and why |
| --- | --- |
| `library/device/{export,freshness}.rs`, `library/store/{notices,second_copy,bad_disks}.rs`, `faults/{lost_sponsors,pending_notices}.rs`, `thieves/wrong_yes/support.rs`, `thieves/nothing_lost/smuggling.rs`, `cli/stores.rs` | They flipped one bit in order to lose a record, and would now test nothing. They flip two, and assert the same. `damage.rs`, and the sweep in `second_copy.rs`, do both |
| `packing.rs::a_flipped_bit_costs_one_fact_or_a_subkey_and_its_revocation` | It pinned bugs 4 and 6. One bit must now cost nothing, and a spoilt byte one fact at most |
| `packing.rs::both_copies_take_along_…` | It pinned bug 4. The same damage must cost one fact, and the old bound, less the revocation, holds if the index is lost too |
| the rest of `packing.rs` | The stores are flushed, or nothing would be packed. Two tests also remove the index, or the spare cards would hide what they look for. The fixture's revocations are whole |
| `frozen/conversion.rs::an_old_snapshot_of_either_provenance_…` | From outside, the subkey comes in one commit with its sponsor, and is now whole. It asserts that, and that no old file is left |
| `tamper::substitute`, `smuggling.rs`, the simulator's `machine/log.rs` and `fuzzing/store.rs` | They follow the new layout. The fuzzer's log has four forms of record, since the fifth is no longer written |
| the simulator's faults | Where it flipped a bit, it now spoils the byte one time in three and zeroes the sector another, so that records are still lost. No random draw has changed. One scene in `found/disks.rs` called 600 zeros a flipped bit, and now calls them a lost sector |
| the simulator's `Durable` | It allowed two facts for one bit, and allows none |
| the drill `conversion` | It took a smaller log as the sign that the old one was gone. From format 13 the log grows, so there it must be one file, which the old store did not have |
| `checker/judge/durability.py`, `checker/tests/{story,test_flips}.py` | A lost fact takes two flips, so the honest story that loses one has two. The old count remains for a device that ran an earlier release |

## What it cost

Four bytes a record, and one more pass over the log in a repair. A repair may now write to a file that a snapshot shares, but only to bytes that are damaged in both.

**Left:** a record that directly follows one with fresh, wider damage cannot be corrected.
No fuzzer edits records of format 13 any more.

## The independent check

Tried with the real program: a bit in a roster just signed (its checksum, the log's checksum, its signature), seen at a start; a bit in a file that a snapshot shares; a store of the earlier release with a flipped bit. A search in a fact of 33 KB takes under half a second. Without the correction, four tests of `only_copies.rs` fail.

Broken and mended, with no check of the mends by anyone else:
- A bit that flipped before the upgrade, or in a store with no room to be rewritten, still cost its record. Records of formats 12 and 13 are now corrected too (`frozen/conversion.rs::a_bit_that_flipped_in_a_record_of_an_earlier_format_costs_nothing`, which passed once for every byte and now takes each 13th).
  So two tests that flipped a bit in format 12 in order to lose a record now spoil two, and assert the same: `damage_to_any_old_file_is_mended_and_no_loss_is_hidden` and `an_old_store_with_a_damaged_fact_is_repaired_and_has_not_caught_up`.
- A false roster of 32,000 members, planted in a thief's fact, made one search take 24 seconds, and a segment allows nine. Only a whole fact is now searched beyond 3 KB, and that repair takes 0.4 seconds.

The replaced tests are as strict as the old, but for two, which were put right:
- The simulator's workload had changed: two flips in three became wider damage, also in saved seeds. A seed now has its flips as drawn again. `--wide-damage` gives the other story, and the tests and `scripts/plant-bugs` run both. Seed 71004889 above was found with wide damage.
  The four planted bugs about damage and failed reads are each caught within 500 seeds.
- `smuggling.rs::nor_is_one_taken_that_comes_before_any_sign_of_damage` had become empty, since its bit is corrected. It now leaves the bytes of format 13, and fails if a repair or a start does not verify.

A second check agrees with three replaced tests. With one bit, the two of format 12 fail only because nothing is lost any more. The one in `smuggling.rs` fails with the verifying taken out of the repair, and of the start. The mends were only read.

## Right behind wider damage

**Partly fixed.** Nothing says where such a record begins, but it ends where the next intact one begins. The repair takes the checksum from each possible start, and looks for a difference that one bit would explain (`Log::last_correctable`). The usual correction then verifies the signatures. It goes on backwards while that works.
`nor_does_one_right_behind_wider_damage` in `only_copies.rs` flips a bit in each byte of such a record. It costs a repair up to 33 KB of reading for each stretch of damage, and ends after the ninth in a segment, as the other search slows down there. A record with wider damage on both sides is still lost.

**Open:** `compact` deletes a segment with a sector that is [set aside](bug-90-a-bad-sector.md), and might return. To refuse would let one dead sector stop all compaction, which is the only cure for some full subtrees. Keeping the old file and searching it later was not built. The marked test is `its_facts_come_back_with_it_after_a_compaction`.

## A compaction keeps that file

**Fixed.** A compaction leaves the segment with such a sector on the disk, and the earlier ones, whose cards it needs. No manifest names them. When the sector can be read again a repair begins as before, and that reads every file of the log that it finds. The test is unmarked.

**Cost:** on such a device, that compaction frees allowances and no disk. It even adds a copy of what stays. Any later repair brings the cut-off facts of those files back, until the next compaction. `provision` replaces the whole store, and still gives the sector up.

## `provision` asks first

**Fixed.** `Device::check_replaceable` fails while a sector is set aside. `meetsync provision` calls it before it reads the snapshot, and again after it has read the old store, and goes on only with `--abandon-sectors`. The library's and the bindings' `provision` fill only an empty folder, so an app deletes the store itself, and has the same call to make first.

The tests are in `bad_sectors.rs` and `test_abandoning.py`. **Cost:** one more option for a device with a dead sector, and no refused answer.
