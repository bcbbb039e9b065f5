# Bug 371: an answer came from an older roster before the remnants were back

Status: fixed.

**Found by:** an independent check of the fix of bug 207, by reading. A check of the fix of bug 320 staged it.

## How it showed

A daemon alone held 2,500 rosters of a team, of which the last removed a member. It lost a sector of enrollments together with its index and its card files. A meeting brought those back, with the team's first roster.
The daemon said `allowed` for that member, and `denied` a moment later. With one such roster the moment was too short to hit. In the library it lasted until the caller's maintenance.

## Cause

Only maintenance [rebuilt remnants](bug-207-a-thief-uses-up-the-search.md), as its last job, and the meeting had caught the device up.

## Fix

Once the device has caught up, the first answer or `status` finishes the search (`Ledger::settle_undecodable`), and fails if that fails. The search's note says when that is done, so no later start waits again.

## Test

`no_answer_comes_from_an_older_roster_before_the_search` in `library/store/faults/only_copies.rs` was seen to fail without the fix. The real daemon went from its refusal straight to `denied`.

## What it cost

That answer waits for one pass over the gaps. If they cannot be read, or the disk has no room for what is rebuilt, all answers fail until that ends. The note has one more field, and an older one only causes another search.

## The independent check

The real daemon's case was run again: a refusal, then `denied`. With the place of a lost card unreadable, every answer failed and nothing cured it, which was [bug 431](bug-431-a-lost-card-that-cannot-be-read.md). Before this fix that case gave a wrong `allowed`.
A full disk was tried only in the library: answers fail, and go on with the right roster once there is room (`a_disk_that_is_too_full_for_the_remnants_…`).
By reading, the first answer after a later start could still wait for a pass that no enrollment had made useful.

## The rest

If the enrollments came only after that first answer, from a later peer, the moment was still there. Answers could not wait for every pass, since each enrollment of a thief asked for one, over gaps that can be most of the log.

Now they do wait for every pass, and passes are rare and short (`store/remnants.rs`). The note has the places of the remnants that are left, and for each a hint that it lacks.
A new pass begins only when more keys or signers fit such a hint than before, and reads only those places. An answer takes its verdicts again if a step came after it took them.

`nor_before_a_later_search` was an expected failure, and passes unchanged. `left_remnants.rs` has the same after a restart and a compaction, and `a_thiefs_enrollments_ask_for_no_pass`.

**Cost:** a thief can still make answers wait for one pass with each lost enrollment of its own that it brings back, or by about 2^32 signatures for a signer's hint. The note is now `remnant-search`, and grows with the lost enrollments.
A lost member that comes back only as a subkey has no card, and asks for no pass until the next repair or compaction.

## What is left

Until all its enrollments are back a roster is lost like any other. An older one is in force, and can give `allowed` for a member that the lost one removed. `no_older_roster_allows_a_member_while_an_undecodable_record_waits` in `left_remnants.rs` is expected to fail.

The rule that suggests itself is to refuse about a team while a remnant of a later roster of it waits. It was not built, since it is not sound:

- A remnant's signature cannot be checked until all its keys are back. A gap is searched at every position, and a thief can plant what looks like a record in its own facts (`planted_records.rs`). So it could name any signer, any team and the highest version, and after the damage stop answers outside its subtree. Revoking it would not end that.
- A record spells its team only if that is not its signer's scope. If the signer's enrollment is the lost one, nothing says which team to refuse about, or whether the signer is cut off.
- An enrollment that is cut off never comes back, so an honest remnant can wait for good.

A rule that believed only the records whose place in the log is certain might be sound where the signer is held. That was not tried, and it is not shown that no fix is possible.

**The narrower rule was thought through once the home was built, and is not sound either.** A place is certain if sound records lead up to it from an intact one. But a thief can plant a well-signed record of its own and a forged remnant behind it, inside a fact whose start is then lost. The first counts as intact, so the second looks certain.
The home changes nothing here, since it holds only revocations. Storing each roster's team and version where no thief's bytes can lie would do, and is a change of the log's format. It would not help when the damage hits the roster's own record, which gives the same answer with one fault fewer.

**The rule that needs no remnant's word was built and measured:** refuse everything while any remnant waits. In the marked test's store, with one lost enrollment, it ends the wrong `allowed`. But it refuses about all 24 teams, where today none is refused, and still does after further meetings with a root and after the absent key is revoked.
So one wrong answer about one team would become a device that answers nothing for as long as that enrollment stays away. The forged remnants above are argued, and were not staged.

## A lost roster is awaited

**Partly fixed.** One rule now covers this, [2101](bug-2101-answers-without-a-sector-that-is-back.md) and [775](bug-775-a-disk-that-shows-room-and-takes-nothing.md): no answer comes from below a roster that the device has verified and its disk lacks. Such a roster joins the list of awaited facts by its signer, team, version and three bytes of its members' hash. Only that team is refused, as `fact_awaited`.

All the attempts above looked at the damaged log, where a thief's bytes can lie. We had overlooked that the old index lists every roster with its position, and that the repair deleted it unread.

- The repair now reads from it which rosters lay in the lost places, or below an admin whose enrollment did (`store/recovery/lost_rosters.rs`). It takes 4,096 at a time.
- A device flushes its index after signing a roster, since that is the only copy.
- Remnants are believed only if the index was lost with the log, which the manifest notes. Otherwise every card was put back, and only a thief can have written one. A forged one so needs two faults, one of them in the thief's own fact, and stops the teams that it names for one period after each search.

The wait ends when the roster is back or its signer is revoked. It stops nothing once a later version is in force, and the device numbers its own next roster above the lost one. That signing needs `--even-if-stale`, so that its admin learns of the loss and does not edit the older list unawares.

**Tests:** `no_older_roster_allows_a_member_while_an_undecodable_record_waits` is unmarked, and `library/store/faults/lost_rosters.rs` is new. `the_first_answer_after_the_enrollment_has_the_roster` asserted the wrong yes on its way, and now asserts the refusal.
The simulator's and the history checker's judges allow `fact_awaited` after damage, if the device lacks a roster of that signer.

**Cost:** one flush after each signed roster, in maintenance. A repair that loses records scans the index's rosters once for each 8 MB of log with a loss. A first witness that has the rosters costs no refusal.

**Left, and argued to be forced:**

- *No table lists the lost roster, and no remnant of it is left.* A stopped device loses a sector of its unflushed log. In one history a peer's removal lay there, and in another a subkey's enrollment that nobody else has. The files are the same, and no witness brings either. To be right in the first it must refuse about every team, which in the second stops an honest device for good. The marked test is `and_one_that_no_table_lists_after_a_restart`.
- *The only copy is destroyed, and nobody signs another.* One period after catching up the device gives it up, and answers from the older roster, as every other device has all along. Without that end, a harmless roster whose admin has left would stop its team here for good. The hint of three bytes cannot tell that from a removal.

### An independent check of those two arguments

**The first is no proof.** That case is open, and has fixes left to try.

- The files are the same only because we write nothing when a peer's roster comes. The flush that follows a signed roster would tell the two histories apart, and so would a flush at the end of a meeting or at a clean stop. Only a kill just after the commit would be left, or a loss of the index too.
- Refusing would not stop the honest device for good. It could end after one period, as the wait for a named roster does. That trades a period of all answers for one team's wrong yes, which is a cost and no impossibility.
- The case is wider than it reads. A daemon that got SIGTERM right after signing a removal stopped without its flush, lost that record, and allowed the member (three runs of three). With a second's pause it refused.

**The second holds.** The device cannot tell a lost removal from a harmless roster, nor a destroyed copy from one that is far away. If no admin of that team signs again, an endless wait stops an honest device for good. With the end it answers as its witness does.

A third case is not forced either: [a removal below a lost conflict](bug-3420-a-removal-below-a-lost-conflict.md).

## Every roster is flushed

The names in the second folder have since [replaced this flush](../decisions/cost-of-a-commit.md).

**Partly fixed.** A flush is now due whenever the memtable has a roster, whoever signed it, also after a restart. That replaces the special case for the device's own. A clean stop makes that flush itself.
`and_one_that_no_table_lists_after_a_restart` is unmarked, and `and_one_that_came_just_before_a_clean_stop` is new.

**Cost:** a meeting that brings a roster is followed by a flush: a table of at least 27 KB, its card file and the manifest, and their share of the merges. An admin's thief can cause one for each commit. No answer waits for it.

**Open:** a kill between the commit and its flush, and the loss of that very record before the next start. The marked test is `and_one_that_came_just_before_a_kill`. On a disk that is down to its reserve, the flush waits for room.
To close that gap, each such commit would have to wait for its flush, which was not built.

The flush also waits while less than 1 MiB is free above the reserve (`MOST_TABLE_BYTES`), although rosters are still accepted then. So there a clean stop leaves the same gap as a kill: `also_if_the_disk_is_nearly_down_to_its_reserve` is marked. Without that margin, a thief's rosters could put a table into the reserve.

## With the gap

Damage that takes records which no index names now opens [the gap](../decisions/the-gap.md). `and_one_that_came_just_before_a_kill` and `also_if_the_disk_is_nearly_down_to_its_reserve` have lost their marks.
Only the second of the two arguments above is left, which an independent check had upheld. Its marked test is `a_removal_that_nobody_brings_within_a_period_allows_nobody`.

## The quiet wait

**Fixed.** A verified roster is no longer given up while it would decide. After a period its wait [turns quiet](../decisions/the-quiet-wait.md), and stops only this device's answers about that team. The marked test has lost its mark. [Bug 11110](bug-11110-an-unnamed-removal-is-given-up.md) has what is left.

**Cost:** if no peer has a copy and the team signs no further roster, that team is refused on this device until the operator's declaration.
