# Bug 2754: `handover recover` made a conflict that let in a member whom both admins had removed

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

Alma's removal of x and y was cut off. The successor removed x at the same version. Her copy put that version in conflict, and the one before, with both, came into force. The plan had no LOOK, since it asked the store before the copy.

The plan now works out the roster that would be in force. If that is an earlier one, and lists someone who is out, the plan gains a higher version with both sides' members, less all who were removed. It is shown, is covered by the code, and is stored before the copies. The LOOK also names a conflict that is yet to be made.

Leaving the copy out would lose her removal of y, and lets a rival list stand unopposed (bug 717).

Tests: the two about conflicts in `right_roster/test_recovering.py`.

Cost: one roster and one edit for such a team. If another admin signs that new version unheard, B8 puts an earlier roster in force, flagged, as after any two conflicts in a row.
