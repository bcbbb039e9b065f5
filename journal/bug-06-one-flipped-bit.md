# Bug 6: one flipped bit destroyed the only copy of a fact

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
| `library/device/{export,freshness}.rs`, `library/store/{notices,second_copy,bad_disks}.rs`, `faults/{lost_sponsors,pending_notices}.rs`, `thieves/wrong_yes/support.rs`, `thieves/smuggling.rs`, `cli/stores.rs` | They flipped one bit in order to lose a record, and would now test nothing. They flip two, and assert the same. `damage.rs`, and the sweep in `second_copy.rs`, do both |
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

**Left:** the records of formats 12 and 13 cannot be corrected, so a bit that flipped before the upgrade still costs its record. Nor can a record that directly follows one with fresh, wider damage.
No fuzzer edits records of format 13 any more.
