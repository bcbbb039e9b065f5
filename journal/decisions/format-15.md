# Format 15, and the migration to it

The home replaced the spare, the shelf and the unpaid list. A store of release 0.1.0 can have revocations in any of those and nowhere else. And the phones most likely to have some are the full ones, which have no room for a home.

## What waited outside the store

| option | |
| --- | --- |
| migrate inside `open`, and fail if there is no room | A full phone would not start after the upgrade, and so would take no revocation |
| note each step in the manifest | The second folder outlives a wiped store, so the manifest cannot speak for it |
| **the old files are their own marker** | Every start hands all that they hold to the home, in memory. They are removed once the home, or the log and the second copy, have it. There is no state to lose |

| it was | it becomes |
| --- | --- |
| a whole revocation in the spare | a record of the home. One that the store had and the second copy lacked shows a loss if the store lacks it now |
| an announcement or a datagram, as it came | the same |
| on the shelf, or unpaid | a quiet revocation, so no peer is offered more than before |
| a bare key | a name |
| a mark on a subtree, or a slot that is damaged in both files | the alarm. **That is wider than the mark:** it stops all answers and meetings, until the same word of the operator. So it covers the barred keys too, which are not read |
| a spare that cannot be read, with no twin to stand in | no answers, until it can |

Spares that hold nothing are removed first, which gives a full disk 1.3 MB. If something waits and there is no room, the twin goes, provided that the first file has all that both do.

The manifest gets format 15 at the start. If not even that fits, it is tried before each commit, and the files that hold something stay. Until then release 0.1.0 still opens the store, and finds them. It would miss a revocation that has come since and is only in a home on another disk.

## Checking the facts again

[Bug 806](../bugs/bug-806-an-invalid-enrollment-is-cached.md) could put an invalid fact in force for good.

| option | |
| --- | --- |
| index anew at the start, as for formats 12 and 13 | Minutes without answers on every phone, and a full one may not start, for a bug that nearly none has met |
| check in the background, and answer meanwhile | An affected store gives its wrong yes for those minutes |
| **the same, but a suspect store is checked first** | The bug needs an enrollment that was pending and then proved invalid. The index keeps those for good, and a start looks for overdue facts anyway |

An invalid fact is reported as damage. The repair needed almost nothing new: a fact whose `via` is not held is indexed as pending, so the log stays whole and the store caught up. It now checks rights for every record, and not only near damage. Signatures are not verified again, since the bug never skipped that.

With 3 million facts, in a test build on a busy server, the first command took 31 s, and the next 0.9 s. The folder was a copy, so that includes whatever a copy costs. The check was not timed alone.

**A wrong guess.** We first staged the bug with release 0.1.0, which already has the fix. The fixture's program makes the faulty call itself.

## Tests

`library/frozen/migration.rs` opens five pairs of folders that the libraries of 0.1.0 wrote. It kills the start, cuts the power and fails a write at each step on each disk, opens every crash state of each disk, and fills the disks at each write. The spare's small caps stand in for the 4,352 revocations that a real mark takes.

One upgrade was also run on real processes: a daemon of 0.1.0 kept a revocation in its spare during a repair, the new one put it in force, and 0.1.0 then refused the folder.

### Restated tests

| old name | new name | what differs |
| --- | --- | --- |
| `frozen/conversion.rs`, four loops over the earlier formats | the same | They name formats 12 and 13, as they did. Format 14 is not rewritten |
| `stores::the_second_copy_of_every_format_restores_a_wiped_store` | the same | The newest fixture has revocations that only the home has passed on so far. So its second copy may grow, but must not be rewritten |
| `failed_reads::a_bad_sector_in_either_copy_of_the_head_stops_nothing` | the same | The second copy's offset |
| `compaction::it_drops_the_junk_and_frees_its_allowance` | the same | The folder's size leaves out the home, which is allocated ahead |
| `damage::a_file_cut_short`, `a_file_missing`, `a_spoilt_byte_anywhere` | the same | If the log lost facts, the store may also hold the revocation of the lost notice, which the home gave back. The audit must then equal that of a whole store with that fact |
| `packing::a_spoilt_byte_costs_one_fact_unless_it_is_in_a_card`, and the others that use `lost_to` | the same | The copy that is damaged has no home, so that the log's own loss is counted |
| `second_copy::a_thief_cannot_undo_its_revocation_…` | the same | Only the control, which must let the thief in, goes without the home |
| `second_copy::a_revocation_is_in_force_before_it_is_copied_and_copied_before_it_is_acknowledged` | `a_revocation_is_durable_on_the_second_disk_before_it_is_in_force_or_acknowledged` | It pinned that the second disk was untouched when the key was first seen as revoked. Now what is durable there at that moment must outlast a wipe |
| `second_copy::junk_revocations_neither_grow_the_copy_nor_push_real_ones_out` | `junk_revocations_push_no_real_ones_out_and_take_only_their_own_room` | The copy has no limit any more. Its size is held to that of the revocations, and a tenth |
| `second_copy::maintenance_cuts_the_copy_and_keeps_what_arrives_meanwhile` | `maintenance_keeps_what_arrives_while_it_fills_the_copy` | Nothing is cut. The same keys must outlast a wipe, now also with the second copy alone |
| `second_copy::a_flipped_bit_anywhere_in_the_copy_…` | the same | The wiped device gets the second copy alone, which is stricter |
| `second_copy::a_crash_while_the_copy_is_mended_…` | the same | The same |
| `second_copy::ten_thousand_revocations_fit_and_a_start_reads_none_of_them` | the same | A look at the home follows the check of the copy, so two calls are due in place of one. Neither may write |
| `second_copy::beside_a_bad_sector_new_revocations_are_copied_…` | the same | The maintenance that follows a commit now runs, and its reads count towards the same limit. The last start has no home to read. It found a fault: with the home, each revocation had the failed rewrite tried again, at 128 KB of reads here |
| `seals::faults::nor_does_one_that_was_trimmed` | `nor_does_a_long_one_which_drops_none` | Nothing is trimmed, so all 100 keys must be revoked after the wipe |

## What a migration needs, and what it cost

**A store of format 14, from release 0.1.0, is migrated as the device starts.** Nothing is rewritten, and cursors stay valid. It is safe to stop it, or to lose power.

- The revocations in the `spare-*`, `shelf` and `unpaid` files are put in force. Those files go once that is durable, so on a full disk they may stay for a while. Do not delete them.
- Maintenance checks every fact again, while the device answers. A command without a daemon does that to its end, once. A store that [may hold an invalid one](../bugs/bug-806-an-invalid-enrollment-is-cached.md) is checked first, and repaired if it does.
- A device that had marked a subtree now refuses every question and only swaps revocations, until you hand the revocations in again and run `declare-current --handed-in-again`. Do that before you upgrade it.

**A store of format 12 or 13 is converted at the first start**, and the device does nothing else meanwhile. A terminal shows a progress bar, and the daemon logs each step. It is safe to stop it, or to lose power: the next start goes on where it stopped.

- **Leave free room of 225% of the `facts-*` files in `store/`**, or 90% for format 12: about 1 GB for 3 million facts. From format 12 to 13, such a store went from 1.49 GB to 0.70 GB, and took 0.62 GB more than before at the peak. That cost 9 minutes of one core in a test build, and 29 MiB of memory.
  The conversion now also verifies every old fact, which takes about as long as an `audit` more.
- With less room the device works all the same, but its records stay as they are, without [the new protection against damage](../../docs/behaviour.md#6-damage-is-never-answered-from). It logs a warning, and tries again at each start.
  But it does not start until its new index fits, which takes the place of the old one. Other programs can take that room meanwhile. It then says that the disk is full, and loses nothing.
- Any cursor that an app holds into the list of arrivals becomes invalid, as after a `compact`. With too little room, that happens again at the later start that packs the facts.
