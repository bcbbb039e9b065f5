# A handover copies everything, or refuses

[The first entry](handover.md) has how a handover works.

## The problem

A handover chose what to copy: a team's current rosters, earlier ones as far as 4,096 facts went, words on edits as much again. A device that heard of the leaver's revocation first signed its cut-off facts again by itself, and guessed which rosters were safe.
Any roster can come back into force in a conflict, so each choice lost some removal (bugs 563, 717, 719). The late copy enrolled a stolen tablet's old key after an upgrade (760), which the file `given-up` half prevented. `--yes` guessed which rosters were a thief's, and was wrong both ways (718).

## The choice

| | rule |
| --- | --- |
| a successor | copies every roster and edit in its scope, or refuses: if an allowance would be three quarters full, if a version is too high to follow, or if the leaver has signed a thief's flood. Each refusal names its cure |
| `--yes` | signs no roster. A script gives the code of a plan that was shown |
| a device below | follows by itself with all that is live, and signs each new enrollment and roster under all its chains at once |
| a late copy | is run by a person, who sees it. Each roster in it lacks whomever another admin has dropped since |
| `revoke` | names the teams of which a roster or an edit has no copy |

An edit is copied only with its signer's roster of that version. Any other is a thief's, and would speak of somebody else's roster.

**A standing deputy** is the same handover, made while the coordinator stays. It needed only a name, and a line in `status`. It doubles what the region signs from then on, and her own new facts need another accept. Her thief can still revoke the keys that she enrolled (limit E).

## Rejected

The numbers are from the model of [roster edits](roster-edits.md).

| option | why not |
| --- | --- |
| copy only the two highest versions, with all removals as facts of their own | it needs the refusals that were rejected there. A short history denied 911 answers that a whole one allows |
| `revoke --keep-removals`, which signs a leaver's removals again | one more choice for a hurried admin. Copied unasked, they let revoked thieves cause 13,211 refusals instead of 110 |
| no late copy at all | a team whose admin was away would need a rescue in person |
| a late copy of every roster, unchanged | **built first.** Three older tests failed: a member whom the leaver had dropped was allowed after the next conflict. Showing the person a warning would not have kept him out |
| leave those rosters out | another admin's list of that version then stands unopposed, and undoes the copier's own removal (717) |

Edits made the third way possible: copy the roster, but without that member. It can only let in fewer. A thief's edit can thereby shut an honest member out of a late copy, until an admin adds her again.

## What is left

- A roster of 0.1.0 has no edit, so in a late copy it counts as dropping all whom it lacks, unless it is empty ([bug 1030](../bugs/bug-1030-removals-that-the-last-release-signed.md)).
- A settled conflict between a leaver and her successor is flagged again as his own (569). His copy beside his own list is just what his thief would sign. An admin above him can now clear it by signing the list unchanged.
- A device's subkeys that were cut off before it followed need a person too, or new subkeys.

## Restated tests

| test | what differs |
| --- | --- |
| all that awaited a late copy: in `device/handover.rs` and `handover_history.rs`, and `test_{handover_limits,version_left_out,erased_and_copied,old_handover,old_handover_limits}.py` | a person runs it. Those in `handover.rs` first check that nothing was signed unasked |
| `a_late_copy_does_not_undo_a_removal_that_was_cut_off_with_it`, `…without_the_additions_that_were_dropped_in_a_gap`, `…if_hers_came_after_the_addition` | the fallen removal has its edit. The last now passes |
| `a_late_copy_goes_no_lower_than_a_removal_that_fell_with_the_leaver`, now `a_late_copy_keeps_a_removal_that_fell_with_another_admin` | the earlier version is in force without that member, instead of none |
| `a_late_copy_keeps_a_removal_below_a_live_version_and_nothing_between_that_and_a_gap`, now `…_and_one_in_a_gap` | one more version is copied, and each lists only the one member |
| `a_long_history_is_cut_short_and_leaves_room_for_other_teams`, now `a_long_history_is_copied_whole_or_refused_until_the_allowance_takes_it`; `test_what_is_left_out_is_named`, now `test_nothing_is_left_out` | the same histories are copied whole |
| `the_plan_lists_every_fact_that_is_signed` | the endless version is refused until it is withdrawn. Edits are counted |
| `a_thiefs_word_clears_no_flag_on_the_successors_roster`, now `a_thiefs_edit_clears_no_flag_on_the_successors_roster_unless_the_plan_shows_it` | the word is an edit. **In one of its five cases the thief has signed that version too.** Its edit is then in the plan, and clears the flag if a person accepts it |
| `test_a_word_that_clears_the_flag_on_the_successors_roster` | the word is an edit, and counts until its signer is revoked. The end is the same |
| `a_removal_that_is_undone_later_is_flagged_and_a_new_member_is_not`, `a_flag_stays_up_when_the_successor_is_the_other_admin`, `a_member_who_was_put_back_knowingly_is_not_flagged`, `a_member_whom_the_successor_dropped_and_put_back_himself_is_not_flagged` | the rosters have their edits |
| `test_the_teams_admin_has_since_removed_a_member` and its control; `an_admin_who_moves_keeps_her_team_and_can_hand_it_over_to_her_new_key` | `--yes` is refused, and `--seen` takes the plan |
| `test_after_a_flipped_bit_in_the_note`, now `test_beside_a_damaged_note_of_the_last_release` | the note is no longer written, so a damaged one is put there |
| `test_roster_edits.py`, the two rescues | they also decline to revoke the old key |

## What the commands refuse

**`handover accept`** needs a fresh device. It copies the enrollments of the keys that have consented, all the leaver's rosters and edits in the successor's scope, and notices of the revoked keys among them. It lists all of that, and signs it or nothing: if the plan changes while it asks, it fails with `changed`. It refuses, and says why, if:

| | cure |
| --- | --- |
| the copies would fill three quarters of an [allowance](../../docs/disk.md#allowances) | have it raised |
| a roster's version is so high that the team could run out | its signer withdraws it, by signing another list with that version |
| the leaver has signed over 4,096 notices, further enrollments of one key and further lists of one version, as a thief would | revoke it, and rescue its keys |

`--yes` signs no roster, and no key that has more than one role, scope or allowance from the leaver. Only a person can tell those from a thief's work. Without a terminal, read the plan with `--dry-run`, and give its code to `--seen`.

**A running device below the leaver follows by itself,** once it is fresh: it signs all its live enrollments, rosters, edits and notices again under its new chain. A new enrollment or roster is signed under all its chains at once.
It does so for its first 16 chains, and for any that branch off nearer to it than those; `compact` forgets those that are cut off.

**`handover recover`** is for a device that heard of the leaver's revocation first. Nothing that is cut off is signed again until a person has seen it, so `--yes` is refused. Each roster is copied without the members whom another admin has dropped since, even one who has fallen. Revoke the keys that were lost or rescued since, or leave them out. It needs the facts, which `compact` drops.

**`handover status`** waits for a copy of every enrollment, roster and edit below the leaver, and `revoke` says what has none. A stale device never says that it is complete, and exits 3 instead. An admin whose release copies only current rosters must be upgraded.
A successor from below the leaver who is waited for consents to an invitation of the admin who enrolled it from above, which needs no accept.

`status` names the coordinators, among this device and the admins that it has enrolled, with whom an admin of a narrower scope would fall. `deputy` cures that. It also names those whose last roster of some team the deputy has not copied. Only `deputy status` shows all that would fall, such as a device that she has enrolled herself.
