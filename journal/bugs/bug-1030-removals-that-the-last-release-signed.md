# Bug 1030: a removal that release 0.1.0 signed is undone unseen

**Found by:** an independent check of the restated tests. **It is a regression:** both tests pass with `867e3b94`.

## How it shows
1. An admin removes a member under 0.1.0, and another admin's higher version lists that member. 0.1.0 flagged that. Now nothing does, and the upgrade clears a flag that was up.
2. A leaver removes a member under 0.1.0, and is revoked before the team's admin has followed the handover. That admin's late copy lists the member, who is allowed again. 0.1.0 left those rosters out. The plan lists the member, but does not say that anybody dropped him.

## Cause
Both now rest on [edits](../roster-edits.md), and 0.1.0 signs none. The journal said so. But some twenty tests were given an edit beside each removal, and none kept the facts that every existing store holds. So the second case had no test, and the first only one for the narrower bug 31.

## Fix
The first case had none [at first](#how-it-ended). It would be the guess from the lists that was deleted for breeding bugs.

The second is fixed: in a late copy, another admin's higher roster with no edit counts as dropping all whom it lacks. That only lets in fewer, but it also shuts out whoever was added meanwhile, until an admin adds them again.
An empty roster does not count. `a_later_roster_holds_back_no_late_copy_…` has one by the leaver, and requires that the team's tablet keeps its place, as it did under 0.1.0. So a team that 0.1.0 has emptied on purpose can come back, as the plan shows.

## Tests
`a_removal_that_the_last_release_signed_is_flagged` and `nor_a_removal_that_the_last_release_signed` have the facts of the old tests.

## An attempt

[The patch](bug-1030-a-list-without-an-edit.patch) takes a list in conflict that has no edit as dropping whom it lacks of the version before. The marked test passes with it. But a roster that withdraws a version has no edit either, so it flagged a member whom nobody had removed: its test `a_withdrawn_version_flags_nobody` fails. A withdrawal and a removal by 0.1.0 are the same facts. It also rests on a cut-off roster, so two devices could flag differently after a complete meeting. It was rejected.

Comparing the lists once, at the upgrade, would guess from the same facts. It would also miss every roster that comes later.

## How it ended

**Fixed for a team's latest conflict.** There, a list whose signer had signed no edit of the team counts as dropping whom it lacks of the version before. If that version is cut off, it counts as dropping whom it lacks of the rival lists. Only live facts are read, so devices agree. An empty list is taken for a withdrawal, and a signer of the next version has settled his own.

Both marked tests have lost their marks. `a_removal_with_no_edit_is_flagged_while_the_version_before_is_live_…` has the plain case, and `a_withdrawn_version_flags_nobody` the case that broke the first attempt.

**Cost.** No refusal, and no answer changes. `status` reads the lists of three versions of a team with a conflict; not measured. There are flags too many: after a cut-off version, for a member whom the rival added under 0.1.0, and for one whom a third admin or the rival kept knowingly under 0.1.0. `roster add` clears each. [Bug 31](bug-31-a-removal-made-while-apart.md#how-it-ended) has the rest.
