# An edit says whom it adds and drops

## The problem

The highest version of a roster wins, whatever it undoes, and a roster does not name the one that it was made from. Release 0.1.0 guessed from the history of lists whether a removal had been undone, helped by two kinds of words (6 and 7) and the words on moves (8).

- Each fix of the guess bred the next bug: 31, 716, 720, 761.
- It ignored additions. One admin adds a member while another edits twice: the member is denied, with no flag.
- Nobody could say "this is right as it is". The console answered "Nothing would change".
- It read every history at each `status`: 10 s at 3 million facts, once the teams had two signers.

## The choice

Each edit signs one more fact, of kind 9: the team, the version, and the keys that it adds and drops. **A key is flagged if the roster in force contradicts the highest live edit that names it.** Naming it again clears the flag, with either outcome. No answer changes.

| detail | why |
| --- | --- |
| only edits up to the version in force count | one above is in conflict, which is flagged anyway. A thief's edit at the last version could never be cleared |
| of two with one version, the contradicted one counts | neither admin saw the other's |
| a revoked key is not flagged, but a cut-off or unknown one is | devices differ in those, and only a revocation is final, so "no flag" can be cached |
| a list that is signed with no basis does not record an addition that reverses another admin's removal | the caller may never have seen it |
| settling a conflict with `--yes` confirms only the keys that were named | nobody saw the rest |
| an edit that swaps a device's old key for its new one records that, and the new key answers for the old one's removal | a rescue decides nothing about membership. The signer looks the link up, so the flag needs no other fact and no order of arrival |

The index has one entry for each key of an edit, so a flag reads no record but the roster in force. Teams with no flag are remembered until one of their rosters or edits comes, or any admin's revocation.
Edits sort by id among an admin's notices, where searches for a consent or a trail stopped after 4,096 or 16,384 facts. So those now have an index by kind. A store of format 14 gets both at its start, in the memtable, which needs no room on the disk. Rebuilding its index would take minutes.

## Rejected

From a model of 4,000 hostile histories with 6.3 million questions, one team and complete meetings.

| option | result |
| --- | --- |
| the guess of 0.1.0 | 276,388 yeses for a member whose removal was live or handed over, flagged or not |
| a fact for each removal and each return, and a **refusal** while a removal is open | none of those yeses, but 45% of all yeses for removed members remain. A lower version vetoes the highest, against the rule, and 0.6% of all questions are refused although the member was put back. A removed member who names her teammates as her later keys has them all refused. 20,000 removals by a thief make one honest `roster add` sign 20,000 returns. Additions are still lost |
| the same, counting cut-off removals | answers differ 5,308 times after complete meetings, and revoked thieves cause 7,717 refusals instead of 110 |
| the same, with admins copying removals unasked | 13,211 such refusals |
| **one fact for each edit, which only flags** | 97% of undone removals and 99.9% of lost additions are flagged, and no two devices differ. The rest are additions of the same key, in a higher version, by an admin who had not seen the removal |

The model linked a key to its earlier ones when the flag is worked out. That needs the sponsors' words, caps on their number, and a cache that any enrollment can void. Recording the swap needs none of those.

## Measured

On one busy server, on loopback. The new build is the optimised development profile, and the old one the release.

| | 0.1.0 | now |
| --- | --- | --- |
| `status` at 3 million facts, two or three signers in each team: the first after a start | 9.7 s | 42 ms |
| the third | 11.6 s | 1 ms |
| what `status` reads, with 100 teams of 200 versions and a second signer | 16,300 KiB | 31 KiB |
| log and index on a peer, for an edit of one member in a team of 16 | 603 + 84 bytes | 816 + 184 bytes |
| the same for the team's first roster | 619 + 439 | 1,326 + 1,349 |

So an edit adds about 310 bytes. The members were not enrolled, so the rosters were not packed. If each of 2,500 teams made one edit a day, that would be 0.8 MB a day, beside 5.8 MB for 20,000 facts.
The store of 3 million facts had no edits, having been written by 0.1.0. Its first start took 1.2 s. The first `status` with a long history of edits was not measured at that size.

## What is left

- A removal by 0.1.0 has no edit. It is not flagged when undone, and shows as an undone addition if a later release had added the key (bug 31).
- A live admin can raise or clear any flag of her teams, as she can sign any roster.

## Restated tests

| test | what differs |
| --- | --- |
| `trust/overridden.rs`, all that expect a flag or a knowing return | the rosters are the same, and the removal or return has its edit |
| `an_edit_that_puts_back_nobody_whom_another_dropped_signs_only_its_roster`, now `a_member_whom_an_admin_dropped_and_put_back_herself_is_not_flagged` | every edit now signs a second fact |
| `only_the_word_of_the_admin_who_put_a_member_back_counts`, now `only_a_live_edit_by_an_admin_of_the_team_up_to_the_version_in_force_counts` | any admin of the team can confirm. Five others' edits are tried |
| `a_removal_stays_flagged_when_only_its_own_admins_rosters_are_left` | the fact that comes last is the removal's edit |
| `trust/edits_apart.rs` | the same seeds. It also checks that exactly the contradicted keys are flagged |
| `the_rescue_of_a_teammate_drops_nobody_but_a_removal_does` | a device signs the rosters |
| `only_the_store_that_signed_a_roster_after_the_fall_takes_it_for_a_rescue`, now `only_its_edit_shows_that_a_roster_after_the_fall_was_a_rescue` | a restored store that has the edits can tell too |
| `a_page_passes_only_so_many_settled_teams_but_the_status_looks_beyond_them`, now `a_page_passes_any_number_of_settled_teams` | a page no longer ends early |
| `a_settled_conflict_is_still_listed_but_raises_no_alarm_until_its_settler_is_revoked` | the settler's empty roster has its edit, or it would be an undone addition |
| `a_batch_signs_one_roster_for_each_team_and_only_once`, `test_a_key_store_signs_facts_but_not_meetings`, `a_roster_under_any_number_of_chains_is_copied_only_so_often_and_makes_no_conflict` | they count the edits too |
| the simulator's check that nothing is signed unasked | an edit passes if it is of that team, and agrees with the list that was asked for |

## How the commands treat flags and conflicts

An edit is signed only while the roster that it was made from still stands. If a meeting or another command changes that first, the command makes its edit again on the new roster. If a person had been shown the old one, it fails with `changed` instead.

A conflict is **settled** while a higher version is in force, with two exceptions. They are flags, and change no answer.

- Each edit [records](../../docs/protocol.md#roster-edits) whom it added and dropped. A key is flagged if the roster in force contradicts the highest live edit that names it: as `brought_back` if that dropped it, and as `left_out` if that added it. A key that took the place of its device's earlier one answers for that too, and a removal drops the device's earlier keys as well. The flag is listed at the edit's version, even if that has only one list. `roster add` confirms that the key belongs, and `roster remove` that it does not, even where the list stays the same. Revoking the key ends it too. To add a key that is listed and not flagged decides nothing, and `roster sign` confirms no return of a key that another admin has dropped.
- One key other than a root signed two of the lists, or they come from the subtree of one admin whose scope is just that team. The conflict then stays, with that key as `made_by`, until an admin outside its subtree signs a higher version, with the same list or another.

`status`, the console's home page and the metric count only unsettled ones; `roster show` and `roster conflicts` list every version that has two lists.
Revoking the admin who settled a conflict brings it back.

While a team has a conflict above the version in force, `roster sign`, `add` and `remove` show what each list adds and drops, whom the new roster brings back, and whom it leaves out. They then ask, and the JSON
gains `brought_back: [key]`. A person who agrees has decided about those keys. With `--yes`, each edit that the new roster undoes is flagged. `enroll` signs no roster of such a team, even with `--yes`.
