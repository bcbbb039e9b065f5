# Bug 1: one fault brought a revoked key back

Status: fixed up to the spare's bounds (bug 2)

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A device acknowledged a revocation. After one flipped bit, a wipe or an old copy of the store, and meetings with peers that had not heard, it said yes for that key again.
That happened to every subkey, to a key that was not enrolled there yet, and to any key whose revocation was acknowledged on a full disk.

## Cause

The second copy took only the keys that were known as roots, admins or devices. It had a cap of 16 MiB, and no room of its own on a full disk.

## Fix

- The index lists every first revocation for the copy. Format 14 indexes older stores again.
- The copy's checkpoints are marked, so one of an earlier release matches no store. Maintenance then fills the copy with what the store held before.
- By default the copy has no cap. It is read, restored from and rewritten a megabyte at a time, and a rewrite no longer leaves each revocation in it twice.
- A revocation that the copy cannot take goes to the spare ([bug 2](bug-02-declined-revocations-wait-in-the-spare.md)).
- If the spare's slots run out, [it keeps the keys](bug-02-declined-revocations-wait-in-the-spare.md#beyond-the-slots). Beyond those it notes the latest, and a store that turns out to lack that gives no yes until it is declared current.
  Refusing to acknowledge such revocations was rejected: they are in force, and a second disk must not keep them out.
- If an app sets a cap and the copy comes near it, a device that may have lost a revocation has to catch up again.

## Test

`thieves/never_forgotten/after_a_wipe.rs`, `one_flipped_bit_…` in `library/store/bad_disks.rs`, and `thousands_of_subkeys_…` and `an_old_store_beside_a_copy_…` in `thieves/spare.rs`.
The strict scenes `subkey-wipe`, `subkey-old-store`, `unknown-key-wipe` and `flip-revocation` hold.
The simulator's `RevocationKept` and `checker/judge/second_copy.py` now ask for every revoked key, and the judge asks for new ones on a full disk too.

### Tests that were replaced

- `library/store/second_copy.rs::a_key_that_was_revoked_as_a_subkey_…` asserted that a wipe forgets the subkey. It asserts `Revoked` now.
- The helpers in `library/store/second_copy.rs` and `thieves/never_forgotten/second_copy.rs` took the copy for the only file on its disk. They leave out the spare, whose size is fixed. So do `library/frozen/stores.rs` and the fuzzer's fixture.
- `library/store/damage.rs` does not ask that damage to the empty spare is reported, as for the reserve. The rest of that test applies to it.
- The story `Keeping` in `checker/tests/witnesses.py` forgot the revocation `ru` in a wipe. It keeps it now, and forgetting it is a violation.
- The fixtures of the unreleased format 14 were made again.

## What it cost

The copy takes about 215 bytes for each revocation, so 65 MB for 300,000, and a thief's revocations are on the disk twice. A commit with a subkey's revocation waits for one more `fsync`.
A start after a wipe verifies and stores all of the copy before it answers.
With 300,000 revocations and nothing else, on two threads of a busy machine in the dev profile, that took 19 s and 23 MB. Rewriting the copy then took 11 s and 65 MB, filling a lost one 3 s, and an ordinary start 6 ms.

What is left: until the start that converts a store has ended, the store alone has the older subkeys' revocations. On a disk with no room for the copy, it alone has all but 256 of the new ones, so after a wipe the others are refused and cannot be passed on.

## The independent check

It cut the power, killed the process or failed a write at every operation of either disk, while revocations were declined, kept only in the spare, or taken during a repair. A wipe, an old store or a second power loss followed. In 12,048 such runs no acknowledged or declined revocation was lost while the spare had places.
It also ran seven threads against disks that failed at random, and then wiped the store. None deadlocked. Two things broke, and were mended. A second check read both mends and ran their tests, and broke neither. It did not repeat the threaded runs.

- **A revocation was acknowledged with no second copy**, in at least 1 of 30 threaded runs. Between its commit and its copying, one thread failed to copy it and another rewrote the file. A commit now notices such a lapse, and adds its revocations itself. 150 runs then lost none. Test: `a_revocation_that_another_thread_…` in `thieves/spare_faults.rs`.
- An upgraded store that was wiped before its first maintenance lost what the earlier release had not copied. The start that converts it now fills the copy, and takes that much longer. Test: `the_start_that_converts_a_store_…` in `library/frozen/stores.rs`.

It left `more_revocations_than_the_spare_holds_outlast_a_wipe_…` as an expected failure. That passes now, unchanged, and `a_full_second_disk_costs_no_answer_…` goes beyond the keys. `judge/second_copy.py` now fails a yes for any key that was acknowledged beyond the slots.
The replaced tests were wrong or only counted files, and the new ones are as strict. The figures for 300,000 revocations were not measured again.
