# Bug 2604: a new admin stops a partial device's answers until its next meeting

Status: fixed

**Found by** the history checker, in short runs of 0.2.0. A partial device is to answer as a whole one would, or refuse as `not_kept`. The refusal is safe, and one meeting with a witness ends it.

What a partial device keeps is worked out from the admins and devices that it holds (`trust/kept.rs`). A new one adds its subtree, on which no meeting has agreed.

- If its enrollment comes after the last meeting with a witness, the device refuses about every team of that admin as `not_agreed`. A whole device answers, since it has agreed that the subtree was empty.
- If it reaches one side during a meeting, that side's spans grow (`Keeps::review`), and the meeting ends with "some facts could not be reconciled". This cause is inferred from two records, in which the admin was enrolled within 0.15 s of the call.

**Fix of the first case.** A witness that agreed on an admin's slot before any enrollment of her key had come has also said that it holds no roster below her. The answer then rests on that agreement, as it does on a whole device. It costs no byte or sync.

**Tests.** `test_new_admin_on_a_partial_device`, and `a_new_admin_stops_no_answer_unless_a_witness_may_have_had_her_rosters`, which cuts the meeting that brings her every 10 ms.

**The second case** failed `phones_mixed` and `phones_full` of `scripts/check-promises`, with five meetings on `2d3048cc`.
In four, the caller got the unsettled admins' enrollments during the meeting, and the listener only afterwards. The listener leads, and so never asks about their subtrees. In the fifth, both got new members of the unsettled coordinator, and the caller more.

**Its fix.** The leader's spans count. When it hangs up, the follower takes as not kept by both whatever it has gained in this meeting and was never asked about, and whatever is cut off by now. No word counts there, so no answer changes. After equal summaries the spans are not worked out again, since no question can follow.
It costs no byte and no refusal, and works with a leader of 0.2.0.

**Tests.** `a_new_admin_that_reaches_the_caller_during_a_meeting_leaves_nothing_unsettled` and `nor_does_one_that_reaches_either_side_or_both_whoever_calls` both failed before.

**The third case.** If the admin reached only the partial caller, in mid-meeting, that refused about her teams until its next meeting. It could not tell a leader that lacks her from one that has just heard of her fall. Every meeting with a partial device [now compares all heads](../decisions/lean-devices.md), and the answer rests on those. `a_new_admin_that_reaches_only_the_caller_during_a_meeting_stops_no_answer` is no longer marked. A peer of 0.2.0 compares no heads, so the refusal remains after a meeting with one.

An independent check gave either real daemon new admins at random flights of meetings with a partial device. None was left unsettled, unless the caller ran 0.2.0.
