# Bug 1030: a removal that release 0.1.0 signed is undone unseen

Status: open (old data). The upgrade from 0.1.0 clears such flags.

**Found by:** an independent check of the restated tests. **It is a regression:** both tests pass with `867e3b94`.

## How it shows
1. An admin removes a member under 0.1.0, and another admin's higher version lists that member. 0.1.0 flagged that. Now nothing does, and the upgrade clears a flag that was up.
2. A leaver removes a member under 0.1.0, and is revoked before the team's admin has followed the handover. That admin's late copy lists the member, who is allowed again. 0.1.0 left those rosters out. The plan lists the member, but does not say that anybody dropped him.

## Cause
Both now rest on [edits](../decisions/roster-edits.md), and 0.1.0 signs none. The journal said so. But some twenty tests were given an edit beside each removal, and none kept the facts that every existing store holds. So the second case had no test, and the first only one for the narrower bug 31.

## Fix
The first case has none. It would be the guess from the lists that was deleted for breeding bugs.

The second is fixed: in a late copy, another admin's higher roster with no edit counts as dropping all whom it lacks. That only lets in fewer, but it also shuts out whoever was added meanwhile, until an admin adds them again.
An empty roster does not count. `a_later_roster_holds_back_no_late_copy_…` has one by the leaver, and requires that the team's tablet keeps its place, as it did under 0.1.0. So a team that 0.1.0 has emptied on purpose can come back, as the plan shows.

## Tests
`a_removal_that_the_last_release_signed_is_flagged` and `nor_a_removal_that_the_last_release_signed` have the facts of the old tests. The first is expected to fail.

## An attempt

[The patch](bug-1030-a-list-without-an-edit.patch) takes a list in conflict that has no edit as dropping whom it lacks of the version before. The marked test passes with it. But a roster that withdraws a version has no edit either, so it flagged a member whom nobody had removed: its test `a_withdrawn_version_flags_nobody` fails. A withdrawal and a removal by 0.1.0 are the same facts. It also rests on a cut-off roster, so two devices could flag differently after a complete meeting. It was rejected.

Comparing the lists once, at the upgrade, would guess from the same facts. It would also miss every roster that comes later.

## A second attempt

[This patch](bug-1030-the-latest-conflict.patch) reads only live facts, and only a team's latest conflict. There, a list whose signer had signed no edit counts as dropping whom it lacks of the version before, or of the rival lists if that version is cut off. Both marked tests pass with it. It was undone, since it [flagged members whom nobody had dropped](bug-5460-a-flag-for-a-member-whom-nobody-dropped.md), even in a network that never ran 0.1.0.

## Checked against a later review

That review of the known bugs listed this case, and proposed no fix of its own. The two attempts above cover both sources that a device has, the cut-off rosters and the live ones. So no further attempt was made.
