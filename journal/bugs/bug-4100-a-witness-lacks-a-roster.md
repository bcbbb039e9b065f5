# Bug 4100: a witness vouched for a roster that it knew to be outdated

Status: fixed

**Found by** an independent check of the core. **Fixed.**

A depot had verified a removal, and its full disk had declined it, or damage had taken it. It refused about that team itself. But a gate said `allowed` on its word, also one that had known better before a wipe.

**Cause.** The list of awaited facts guarded only the device's own answers.

**Fix.** A meeting begins by naming the rosters that the device awaits (`Lacks`). The peer does not count that meeting for such a team, until it holds that roster, a higher one is in force or the signer has fallen. Its other agreements stand, so a liar spoils only its own word.

It names an awaited admin too, since it may never have been sent her rosters. That entry stands for every team in her scope, until the peer holds her enrollment or she has fallen.

`Omission::Unvouched` needs no new message. But for a coordinator's roster it would stop every answer about her region, and catching up.

**Tests.** `a_device_is_no_witness_for_a_team_whose_later_roster_it_awaits` and `nor_if_it_awaits_the_enrollment_of_that_rosters_signer`.

**Cost.** An optional message of about 120 bytes for each such team or admin, in each meeting. A device with no other witness refuses about those teams as `not_agreed`, for as long as its witness does.

The simulator's two judges now take that refusal as true, and [bug 78's](bug-78-a-cut-meeting.md#keys-below-the-carrier), but only after they have seen such a message for that team or key (`checks/warnings.rs`).

**Left.** It names 64 rosters, shared down the tree. A second list by one signer at one version is told from the first [only if the disk has lost or declined it](bug-4402-a-witness-lacks-a-second-list.md). Release 0.2.0 skips the message. The peer does not pass it on, or a thief could spoil every witness's word: that is limit B.

**An independent check** on real daemons saw a gate refuse on such a depot's word until the removal came. A gate on 0.2.0 said yes, and its meetings completed.

## The warning is passed on

A device that catches up from a witness with [the gap](../decisions/the-gap.md), or from one whose disk has lost a roster that would decide, now tells its own peers that it is no witness for teams. That lasts until it has had a complete meeting with a witness that lacks nothing, or for one period. Such a witness attests no snapshot or bundle either.
The marked test has lost its mark. Two devices that had caught up before, and have both not heard, still answer on each other's word, which is limit B for any news.

## The released 0.2.0 heeds the warning

What is called 0.2.0 above cannot be the program that was released under that number. With that program as the gate, and a restored depot as its only witness, the gate refuses about the team and answers about another (`right_roster/test_warning_the_previous_release.py`). Earlier programs get no full meeting. Over 64 rosters are [bug 11107](bug-11107-a-witness-vouches-beyond-64-rosters.md).
