# The tests of the spare, restated for the home

The home replaced the spare, the shelf and the unpaid list. About 190 tests staged those files, so they failed, or passed while testing nothing: a damaged `spare-*` file that is not
there harms nobody, and 300 revocations overflow no home. Dropping them would have left the new design without the attacks that the old one had survived.

## How

| option | outcome |
| --- | --- |
| Remove only the assertions about staging | 52 more pass, but no overflow is staged any more. It finds none of the faults below |
| Raise the sizes until the real home overflows | Over 4,000 revocations for a team and 500,000 names in each test: too slow, and the sizes change |
| **Keep the sizes, and shrink the home** (`Caps::home_bytes`, `Caps::name_bytes`) | Chosen. Most stories run in several rooms, in about the old time |

- **Usual room:** the outcome is better than it was (acknowledged, in force, a no in place of a refusal), and is asserted exactly.
- **Small room:** 4,096 bytes, of which a team's share is four revocations, as the small spare had four slots. The rest leave names.
- **Tiny room:** the same with room for 64 names, as the small spare had. Beyond those comes the alarm, where the spare set its mark.

The spare had both files in the second folder. The home has one in each, so harm to "the file" or "its twin" is done to each in turn.
Real processes have no caps. A limit of 600,000 bytes on files stopped their log, and now leaves the revocation in force. So those stories also run with a limit of 4,096 bytes, which stops the home too.

**One outcome is worse.** The mark stopped the answers in one subtree, and the alarm stops all. It takes more names than a region's allowance can cause, where the mark took about 4,000.
So a story that asserts both no yes and other answers runs in the usual and the small room, and the alarm's cost is asserted in the tiny one.

**Not restated literally:** `spare_syncs.rs` had a disk that loses every write but the mark's. The second disk now loses all but the label's, and the store's own file of the home takes the revocation.
If both disks lose every write, nothing is acknowledged, and a restart forgets (limit A).

## What they found in the first version of the home

All of these passed with the spare, and none was found by the home's own tests.

| fault | test | cause |
| --- | --- | --- |
| wrong yes | `a_crowd_outlasts_a_wipe_while_the_second_disk_is_full` | What the log took and the home had no room for was acknowledged with nothing in the second folder |
| wrong yes | `and_one_beside_a_file_that_still_holds_earlier_revocations` | The label counted records, and those of a file from before an emptying made up the number |
| wrong yes | `removed_files_are_made_again_for_names_alone` | Nothing looked at the files while only names were in them |
| lost | `nor_does_one_failed_write_beside_a_file_that_is_behind` | A full disk acknowledged with one copy |
| wrong yes | `junk_in_repair.rs`, four tests in the tiny room | A thief's junk during a repair crowds out a carrier's revocation. The spare charged each caller |
| wrong yes | `test_and_one_that_no_write_took` | A revocation that was only in memory went behind 224 old ones |
| a thief's meeting | `a_key_in_a_crowd_gets_no_meeting`, in the tiny room | Under the alarm, a key without a name was admitted |
| flood | `the_keys_below_a_teams_admin_get_a_quarter_of_the_room` | Each emptying forgot the charges, so one admin took 99% of the reserve |
| flood | `a_thief_cannot_fill_the_reserve_with_its_own_revocation` | Repeats went to the log with no share: 75,600 bytes, where 26,400 are allowed |
| refusal | `nor_does_one_that_holds_nothing_beside_a_file_that_is_behind` | A bad unused sector hid the records in the same 16 KiB |
| refusal | `no_yes_rests_on_a_key_whose_revocation_did_not_fit` | A doubted key was awaited too, for a period after its revocation had come |
| status | `a_bad_sector_in_either_file_costs_nothing_that_waits_there` | A device with an unreadable file said for good that it waited for the disk |

A hand-played call once began with a message that ends a meeting with a device under repair. The tests of junk during a repair then sent nothing. That showed only because their carrier is played by hand too.

A wrong guess: one cap for both kinds of record would do. The names then overflow at 250 or 500, so the stories of 100 and 300 keys test something else than they did.

## The tests in `thieves/`

The scene that they share is `tablet.rs`. A test whose room is not named runs in the usual one.

### `spare.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `the_operators_revocation_is_acknowledged_during_a_repair_and_outlasts_a_power_loss` | `kept::during_repair` | nothing |
| `and_the_loss_of_either_file_beside_the_store` | `kept::during_repair::and_the_loss_of_any_file_beside_the_store` | every file of the second folder in turn, and the home's file in the store's folder |
| `the_device_answers_nothing_until_its_store_has_taken_that` | `kept::during_repair` | nothing |
| `other_facts_are_refused_during_a_repair_but_a_revocation_among_them_is_kept` | `kept::during_repair` | nothing |
| `a_carriers_announcement_is_taken_during_a_repair` | `kept::during_repair` | nothing |
| `the_thief_that_brings_its_enrollment_back_is_no_witness` | `kept::during_repair` | nothing |
| `a_datagram_is_taken_during_a_repair` | `kept::during_repair` | nothing |
| `a_strangers_revocation_that_came_during_a_repair_is_not_stored` | `kept::during_repair` | nothing |
| `a_declined_revocation_outlasts_a_wipe_and_a_crash_at_any_write_while_it_is_stored` | `kept::full_disk::it_outlasts_a_wipe_and_a_crash_at_any_write_while_the_log_follows` | the full disk now acknowledges it; a small home, since each crash copies the files |
| `maintenance_falls_due_until_both_disks_have_taken_it` | `kept::full_disk` | nothing |
| `a_thiefs_junk_pushes_no_other_revocation_out_and_stops_no_answer_outside_its_subtree` | `kept::full_disk` | usual and small room; the last key gets a no in the usual room, and the old refusal in the small one |
| `more_declined_revocations_than_the_spare_holds_outlast_a_restart` | `kept::full_disk::a_crowd_of_revocations_outlasts_a_restart` | all three rooms |
| `a_device_with_no_room_for_its_own_chain_keeps_the_revocation_that_shuts_it_out` | `kept::full_disk` | nothing |
| `thousands_of_subkeys_revocations_that_a_store_held_before_it_had_a_copy_outlast_wipes` | `kept::wipes` | the size leaves out the home's file, which would hide growth |
| `an_old_store_beside_a_copy_that_has_dropped_some_has_to_catch_up_again` | `kept::wipes::an_old_store_gets_back_every_revocation_and_has_to_catch_up_again` | the copy has no limit now, so it must also give back all 300 |
| `a_snapshots_revocations_are_copied_before_provisioning_ends` | `kept::wipes` | nothing |
| `a_damaged_slot_counts_as_a_loss` | `kept::damage::a_record_that_is_damaged_in_both_files_counts_as_a_loss` | the full disk now acknowledges it |
| `so_does_one_in_the_only_file` | `kept::damage` | the full disk now acknowledges it; either file may be the lost one |
| `control_so_does_one_whose_twin_is_behind_and_empty` | `kept::damage::control_so_does_one_beside_a_file_that_is_behind_and_empty` | either file is behind, in two rooms; the log lacks the revocation because its disk is full, since a failing one would take it in one file only |
| `and_one_whose_twin_still_holds_an_earlier_revocation` | `kept::damage::and_one_beside_a_file_that_still_holds_earlier_revocations` | either file is behind, in two rooms; the log lacks the revocation because its disk is full, since a failing one would take it in one file only |
| `control_removing_a_file_of_the_spare_cures_its_bad_sector` | `kept::damage::control_removing_a_file_of_the_home_cures_its_bad_sector` | nothing |
| `a_bad_sector_of_the_spare_stops_no_answer` | `kept::damage::a_bad_sector_of_the_home_stops_no_answer` | nothing |
| `a_bad_sector_of_the_spares_twin_stops_no_answer` | `kept::damage::nor_does_one_in_the_second_folder` | nothing |

### `spare_barred.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `the_room_grows_with_the_enrollments_and_outlasts_a_compaction` | `doubted::admission::only_the_honest_one_of_1500_meets_also_after_a_compaction` | usual and small room |
| `either_file_is_mended_from_the_other` | `doubted::admission` | usual and small room; the files of the home |
| `a_compaction_gives_back_the_room_that_a_thiefs_enrollments_took` | `doubted::admission::a_thiefs_enrollments_do_not_grow_the_home` | the home does not grow at all |
| `a_key_under_the_mark_whose_enrollment_was_never_held_gets_no_meeting` | `doubted::admission::a_key_in_a_crowd_whose_enrollment_was_never_held_gets_no_meeting` | usual and small room; both pass; the tiny room keeps the mark of bug 2, as `nor_does_one_beyond_the_room_for_names` |

### `spare_crashes.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `crashes_in_a_row_leave_no_mark` | `kept::crashes::crashes_in_a_row_raise_no_alarm` | the small room; a power loss also hits the store's folder; the same seeds again with crashes within the home's fewer writes |

### `spare_damage.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `control_no_harm` | `kept::damage` | the harm is done to each file of the home, in the usual and the small room |
| `a_flipped_bit_in_the_spare_brings_no_key_back` | `kept::damage::a_flipped_bit_in_the_home_brings_no_key_back` | the harm is done to each file of the home, in the usual and the small room |
| `nor_does_a_lost_sector` | `kept::damage` | the harm is done to each file of the home, in the usual and the small room |
| `nor_does_a_file_that_is_old_or_cut_short` | `kept::damage` | the harm is done to each file of the home, in the usual and the small room |
| `nor_does_one_from_an_earlier_full_disk` | `kept::damage` | usual and small room; each file of the home |

### `spare_faults.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `an_announced_revocation_waits_for_its_key_if_the_repair_has_lost_that` | `kept::during_repair` | nothing |
| `a_revocation_that_is_acknowledged_during_a_repair_is_no_sign_of_a_loss` | `kept::during_repair` | nothing |
| `a_revocation_is_kept_but_not_acknowledged_during_a_repair_if_it_can_be_kept_only_once` | `kept::during_repair` | a full second disk no longer keeps it to one copy, so that disk fails its writes; the full one is in `a_full_second_disk_does_not_keep_it_to_one_copy` |
| `a_thiefs_snapshot_does_not_catch_up_a_device_that_heard_of_its_revocation_during_a_repair` | `kept::during_repair` | nothing |
| `a_device_with_no_room_for_its_own_chain_shows_it_with_the_revocation_that_it_holds` | `kept::full_disk` | nothing |
| `a_snapshot_is_provisioned_although_the_second_disk_is_full` | `kept::full_disk` | nothing |
| `a_thiefs_junk_does_not_push_out_a_revocation_that_was_passed_over` | `kept::full_disk` | all three rooms |
| `the_spare_takes_its_room_once_a_disk_that_was_full_at_the_start_has_some` | `kept::full_disk::the_home_takes_its_room_once_a_disk_that_was_full_at_the_start_has_some` | the full disk now acknowledges it; it must also outlast a wipe |
| `a_device_that_has_declined_its_own_admins_revocation_is_excluded_after_a_restart_too` | `kept::full_disk::a_full_device_that_has_heard_its_own_admins_revocation_is_excluded_after_a_restart_too` | nothing |
| `revocations_before_a_malformed_end_do_not_reach_the_spare` | `kept::full_disk::revocations_before_a_malformed_end_are_not_kept` | all three rooms; it also asserts that none is held |
| `failing_reads_do_not_part_a_new_key_from_its_revocation` | `kept::full_disk` | nothing |
| `more_revocations_than_the_spare_holds_are_not_passed_over` | `kept::full_disk::a_crowd_of_new_keys_is_not_passed_over` | all three rooms |
| `a_revocation_that_was_passed_over_before_a_restart_crosses_in_the_first_meeting_with_room` | `kept::full_disk` | nothing |
| `a_thiefs_junk_on_a_full_disk_stops_no_answer_outside_its_subtree_after_a_restart` | `kept::full_disk` | usual and small room |
| `a_revocation_that_another_thread_failed_to_copy_is_copied_before_it_is_acknowledged` | `kept::wipes` | nothing |
| `more_revocations_than_the_spare_holds_outlast_a_wipe_while_the_second_disk_is_full` | `kept::wipes::a_crowd_outlasts_a_wipe_while_the_second_disk_is_full` | all three rooms |
| `junk_during_a_repair_does_not_push_out_a_revocation_that_was_passed_over` | `kept::junk_in_repair` | all three rooms |
| `a_carriers_announcement_is_taken_during_a_repair_after_a_thiefs_junk` | `kept::junk_in_repair` | all three rooms |

### `spare_overflow.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `a_strangers_revocation_that_came_during_a_repair_leaves_no_doubt_behind` | `kept::during_repair` | nothing |
| `a_device_with_no_second_disk_remembers_more_than_its_eight_slots` | `kept::full_disk::a_device_with_no_second_disk_remembers_twenty` | usual and small room |
| `a_full_second_disk_costs_no_answer_unless_the_store_is_lost_too` | `kept::wipes::a_full_second_disk_costs_no_answer_unless_its_names_overflow_and_the_store_is_lost` | all three rooms; after the wipe it answers, except in the tiny room, where it refuses as before |
| `a_start_that_cannot_copy_a_revocation_keeps_it_in_the_spare` | `kept::wipes::a_start_that_cannot_copy_a_revocation_keeps_it_in_the_home` | nothing |
| `a_thiefs_calls_during_a_repair_crowd_out_no_carrier` | `kept::junk_in_repair` | all three rooms |
| `control_a_thiefs_call_during_a_repair_keeps_nobody_from_catching_up` | `kept::junk_in_repair` | all three rooms |
| `nor_does_one_that_leaves_bare_keys` | `kept::junk_in_repair::nor_does_one_that_leaves_only_names` | all three rooms |
| `revoking_that_thief_is_a_cure` | `kept::junk_in_repair` | all three rooms |
| `a_crowd_stops_no_other_answer_and_its_refusals_end_when_it_comes_again` | `doubted::answers` | usual and small room; the last key gets a no in the usual room, and the old refusal in the small one |
| `a_power_loss_at_any_write_brings_back_no_key_that_had_been_kept` | `doubted::answers` | the small room; every crash of one folder with every crash of the other |
| `beyond_its_share_of_keys_a_thief_silences_its_own_subtree_until_the_operator_speaks` | `doubted::answers::a_thief_silences_other_keys_only_beyond_the_room_for_names_and_until_the_operator_speaks` | all three rooms; the thief's own key is no longer refused. **In the tiny room the alarm also stops the teammate's answer, which the mark did not**, and it needs a meeting after the operator's word |
| `it_is_no_witness_for_a_marked_key_under_another_sponsor_nor_does_a_compaction_clear_that_key` | `doubted::answers::it_is_no_witness_for_a_doubted_key_under_another_sponsor_nor_does_a_compaction_clear_that_key` | usual and small room; a no in the usual room, and the old refusal in the small one |
| `a_device_whose_own_revocation_may_be_under_the_mark_answers_nothing` | `doubted::answers::a_device_whose_own_revocation_came_behind_a_crowd_answers_nothing` | all three rooms; where it has the revocation or the name, the refusal says that it is excluded |
| `declaring_it_current_does_not_end_the_mark` | `doubted::answers::declaring_it_current_frees_no_key` | all three rooms |
| `a_key_under_the_mark_is_no_witness` | `doubted::answers::a_key_in_a_crowd_is_no_witness` | all three rooms |
| `a_key_under_the_mark_gets_no_meeting` | `doubted::answers::a_key_in_a_crowd_gets_no_meeting` | all three rooms. Under the alarm the meeting is cut in place of refused, since it swaps revocations with anybody. New: no other fact crosses, and it is no witness |
| `control_a_bare_key_that_was_passed_over_gets_no_yes_under_another_sponsor` | `doubted::answers::control_a_key_that_was_passed_over_gets_no_yes_under_another_sponsor` | in all three rooms |
| `nor_does_one_that_was_passed_over_under_the_mark` | `doubted::answers::nor_does_one_of_a_hundred` | passes in the usual and the small room; the tiny one keeps the mark of bug 3, as `nor_does_one_that_was_passed_over_beyond_the_room_for_names` |
| `control_bare_keys_outlast_a_quiet_minute_and_a_restart` | `doubted::answers::control_names_outlast_a_quiet_minute_and_a_restart` | the small room |
| `removed_files_are_made_again_for_bare_keys_alone` | `doubted::answers::removed_files_are_made_again_for_names_alone` | the small room; both files of the home are removed |
| `bare_keys_alone_wake_an_app_but_do_not_wait_for_the_disk` | `doubted::answers::names_alone_wake_an_app_but_do_not_wait_for_the_disk` | the small room |

### `spare_shares.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `nor_on_a_full_disk_where_that_would_mark_another_team` | `kept::full_disk::restarts_give_a_thief_no_new_share_at_another_teams_cost` | usual and small room |
| `control_a_thiefs_junk_does_not_cost_a_carriers_revocation` | `kept::junk_in_repair` | all three rooms |
| `nor_if_the_thief_was_first_to_bring_that` | `kept::junk_in_repair` | all three rooms |
| `control_nor_if_the_thief_also_calls_as_a_stranger` | `kept::junk_in_repair` | all three rooms |
| `nor_after_a_restart_in_between` | `kept::junk_in_repair` | all three rooms |
| `control_nor_if_the_thief_calls_before_and_after_it` | `kept::junk_in_repair` | all three rooms |
| `nor_does_each_restart_give_the_thief_a_new_share` | `kept::junk_in_repair` | all three rooms |

### `spare_stamps.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `witnesses_cannot_make_up_for_damage_beside_a_file_that_is_behind` | `kept::damage` | usual and small room; the lost first sector is now the label and the first records |
| `a_bad_sector_in_either_file_costs_nothing_that_waits_there` | `kept::damage` | the places are the label, the record, the middle and the end |
| `nor_does_one_that_holds_nothing_beside_a_twin_that_is_behind` | `kept::damage::nor_does_one_that_holds_nothing_beside_a_file_that_is_behind` | either file, and also the unused sector right behind the records |
| `it_waits_for_a_bad_sector_that_has_the_only_copy` | `kept::damage` | the bad sector is the one with the record |
| `a_power_loss_at_any_write_leaves_no_mark` | `kept::damage::a_power_loss_at_any_write_raises_no_alarm` | each folder takes the power loss in turn; a small home, since each crash copies the files |
| `nor_does_one_failed_write_beside_a_twin_that_is_behind` | `kept::damage::nor_does_one_failed_write_beside_a_file_that_is_behind` | either disk fails, and either file is behind; if it was acknowledged it must be in force before it is handed in again |

### `spare_syncs.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `failed_syncs_and_a_restart_leave_no_refusal_once_the_revocations_are_stored` | `kept::failed_syncs` | all three rooms; also with the syncs of both disks failing |
| `more_of_them_than_the_mark_can_name_bring_no_key_back` | `kept::failed_syncs::nor_do_sixty` | usual and small room; 60 now cost no answer; `more_than_it_can_name_bring_no_key_back` has the old outcome |
| `control_the_named_keys_outlast_a_call_that_the_mark_can_name_too` | `kept::failed_syncs::control_the_operators_keys_outlast_a_thiefs_short_call` | in all three rooms |
| `and_one_that_it_cannot` | `kept::failed_syncs::and_a_long_one` | in all three rooms |
| `a_thiefs_junk_in_two_runs_marks_only_its_own_subtree` | `kept::failed_syncs::a_thiefs_junk_in_two_runs_costs_only_its_own_keys` | usual and small room |
| `and_further_such_runs_and_the_loss_of_either_file` | `kept::failed_syncs` | usual and small room; either file of the home is lost |

### `spare_witness.rs`

| old name | new file, and name if changed | what differs |
| --- | --- | --- |
| `a_wiped_device_catches_up_but_takes_neither_that_witness_nor_the_thief_for_a_word_on_those_keys` | `doubted::witnesses` | the small room; the usual one is in `a_witness_that_had_room_for_all_hands_them_on` |
| `such_a_witness_is_no_second_word` | `doubted::witnesses` | the small room |
| `nobody_catches_up_from_one_whose_mark_covers_the_network` | `doubted::witnesses::nobody_catches_up_from_one_that_has_raised_the_alarm` | all three rooms; the old outcome in the tiny room; in the others it catches up, with no yes for those keys |
| `a_thief_that_enrolls_a_bare_key_over_and_over_keeps_nobody_from_catching_up` | `doubted::witnesses::a_thief_that_enrolls_a_doubted_key_over_and_over_keeps_nobody_from_catching_up` | usual and small room |
| `a_thiefs_mark_keeps_nobody_from_catching_up_however_many_subkeys_it_covers` | `doubted::witnesses::a_thiefs_crowd_keeps_nobody_from_catching_up_however_many_subkeys_it_has` | the small room |

### Files that keep their names

| test | new name | what differs |
| --- | --- | --- |
| `declined.rs`, all 20 | the same | All but the one about a read-only disk run three times: with a full disk (acknowledged and in force, so a no where there was a refusal), a full home (only the name) and a read-only disk (only in memory). The last two assert the old outcome, except as the next rows say |
| `…a_compaction_does_not_make_a_device_forget…` | | once the read-only disk works, the last answer is a no |
| `…the_operators_declined_revocation_is_remembered…` | | from a name alone it cannot be stored later, and still gets no yes |
| `…no_meeting_through_a_puppet…` | | with a name alone the puppet is refused, and shown nothing |
| `…neither_the_key_of_a_declined_revocation…` | | with a read-only disk an honest peer's meeting is cut, since the revocation is not stored |
| `…a_handshake_does_not_go_through_every_enrollment…` | | with a full disk, maintenance runs first. Before it, a meeting's start reads 3,961 times, and 9 after it. A sound disk gives the same figures |
| `…falls_with_the_declined_revocation_of_the_second` | | with a full disk the refusal is `WitnessUntrusted` |
| `comeback/declined.rs`, both | the same | acknowledged with room in the home, and not without |
| `datagrams::a_revocation_that_the_disk_cannot_hold_is_not_acknowledged_and_ends_the_yes` | `a_full_disk_ends_the_yes_and_acknowledges_a_revocation_only_if_its_home_has_room` | the same two cases |
| `full_disk.rs`, those with a `Victim` | the same | the home is as small as the reserve, which the junk fills twice over. New: `a_home_of_the_usual_size_takes_all_that_junk_and_the_revocations_after_it` |
| `full_disk::no_yes_rests_on_a_key_whose_revocation_did_not_fit` | the same | no room in the home. New: `with_room_in_the_home_the_same_revocations_are_in_force_at_once` |
| `second_copy::a_copy_that_is_within_its_size_loses_nothing_in_any_number_of_wipes` | `a_large_copy_loses_nothing_in_any_number_of_wipes` | the copy has no limit, here and in the file's other tests |
| `second_copy::a_revocation_keeps_its_share_of_the_copy_after_a_compaction…` | `a_revocation_stays_in_the_copy_after_a_compaction…` | nothing else |
| `second_copy::repeats_do_not_have_a_nearly_full_copy_rewritten_again_and_again` | `repeats_do_not_have_a_large_copy_rewritten` | no rewrite, where there was one |
| `library/device/export.rs`: `nor_does_that_of_a_thief_whose_revocation_the_disk_has_declined` | `…whose_revocation_came_to_a_full_disk` | revoked with room in the home, and as before without |

`accomplices.rs` is unchanged.

## The tests of real processes

A test that is not named has only moved with its file. "All writes" is a new twin of the test, with the limit that stops the home.

| old | new | what differs |
| --- | --- | --- |
| `test_spare.DamageToTheSpare`, all 5 | `test_kept_in_repair.DamageToTheFirstFile`, `…SecondFile` | each file of the home in turn. New: the loss of the sector with the records |
| `test_spare.MoreThanItCanName` | `test_kept_in_repair.DeclaredCurrentForAnotherReason` | 4,400 are acknowledged; in the least room they leave names, and no operator is needed; 17,600 there have the old outcome |
| `test_shelf` | `test_quiet_revocations` | `…is_on_the_shelf` is `…is_quiet` |
| `test_tight_shelf` | `test_quiet_on_a_tight_disk` | nothing |
| `test_complete_beside_spare.test_it_waits_in_the_spare` | `test_complete_means_stored.test_only_the_home_has_it` | the mark of bug 773 is off, and the meeting must be complete. All writes: it must not be |
| `test_enrollment_alone.EnrollmentWithoutItsRevocation` | `OnlyTheHomeHasIt`, and `NoWriteTookIt` for all writes | |
| `…test_no_meeting_is_complete_that_leaves_it_in_the_spare`, `…test_nor_does_the_carrier_call_it_complete` | `test_the_meeting_is_complete_only_if_the_carrier_has_stored_it`, `test_and_so_the_carrier_reports_it` | complete, and revoked on the carrier. All writes: the old outcome |
| `test_needless_cut` | the same | the mark of bug 773 is off. New: the same in the least room |
| `test_old_subkeys_in_spare` | `test_old_subkeys_in_repair` | the mark of bug 771 is off |
| `test_invalid_pending` | the same; `…the_spare_has_dropped_nothing` is `…a_few_revocations` | the mark of bug 806 is off. New: both stories with 900 in the least room, so that keys are doubted |
| `test_rescue_beside_spare` | `test_rescue_on_a_failing_disk` | all writes too |
| `test_bad_sector_and_spare` | `test_bad_sector_under_a_key`; `…with_nothing_in_the_spare` is `…with_no_earlier_revocation` | the earlier revocation is in the home either way, so the staging checks its standing, and that it gets no yes |
| `test_declined_news` | the same | a stored revocation is not among a bundle's orphans. All writes too, with the old outcome |
| `test_passing_on`, `test_long_frame`, `test_failing_disk` | the same, with "home" for "spare" | all writes too. The staging also checks the acknowledgement, and that the log lacks them (`test_passing_on`) |
| `test_removed_copy.RemovedSpare` | `RemovedHome` | the home's file in the store's folder is removed too |
