# Bug 11302: phones vouch where heads have passed them by

Status: fixed.

**Found by** an independent check of the system's limits, in two forms, with no thief.

- In a network with over 32,768 heads and admins, some regions' heads did not travel. One new admin then moved such a region into the list, and phones allowed about 50 removed members.
- A region had no room on two phones while they met a depot. After `compact` they met each other, and allowed 50 to 61 of 100 removed members.

**Cause.** One flag said that a partial device had caught up on heads. Unlisted and full subtrees counted as had, and nothing remembered them once they were listed or had room again.

**Fix.** The manifest has the subtrees in which the device is behind, and the device names them as unlisted. A subtree enters when the device's own list leaves it out or has no room there, which also takes it out of earlier agreements. It leaves once a witness has been covered there. If the disk does not take an entry, the meeting is reported as cut. See [the decision](../decisions/heads-at-any-size.md).

**Tests.** `a_subtree_that_was_too_large_to_list_stays_refused_until_a_witness_has_listed_it`, `a_region_that_had_no_room_stays_refused_after_a_compaction`, `a_meeting_is_not_finished_while_the_disk_has_not_taken_where_the_phone_is_behind` and `a_peer_that_lists_nothing_changes_no_answer_of_a_phone_or_of_a_third_device`.

**Cost.** A network that fits the list and has room gains no refusal. Otherwise phones refuse about such a subtree until one of them has met a witness that lists it. After an upgrade, a phone whose list overflows is no witness for heads until it has met one. Each change of the set writes the manifest.

A draft of the second test found [bug 11919](bug-11919-a-phone-awaits-a-replaced-roster.md), which is open.
