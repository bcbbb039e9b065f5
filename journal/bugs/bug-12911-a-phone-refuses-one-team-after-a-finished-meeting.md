# Bug 12911: a phone refuses one team just after a finished meeting

Status: fixed.

**Found by** repeating `test_they_hold_for_new_and_partial_devices` at a load of about 230. In 1 of 100 runs, a device with `keep` refused the roster of one team of another scope as `not_agreed`, just after a finished meeting with a whole witness. No answer was wrong.

That record is gone. A recorder that asks about every team after each meeting showed the same refusal again, and that run was traced. A later run showed it for another reason, which was [the judge's mistake](bug-13001-the-judge-and-a-partial-witness-for-heads.md). The first run had a witness with a new disk too, so it may have been either.

**Cause.** The witness had listed an admin's head for that team, and the admin's revocation arrived before the head had crossed. The head is then cut off, and is never stored. The meeting rightly counted as finished without it (`Fetching::remainder`). But the agreement still excepted every team with a head that had not come (`Fetching::covered`), so the phone refused until its next meeting.

If two such admins had signed for one team, the phone looked up only the first. The meeting was then reported as cut.

**Fix.** The agreement excepts no team for a head whose signer the device has found to be cut off. No answer rests on such a signer's rosters, and a chain that is cut off stays so. Each signer is looked up, within the same bound on lookups. No recent fix is known to have bred the bug.

**Cost.** None: it only ends refusals.

**What is left.** A phone that lacks the fallen signer's enrollment cannot tell whose head is missing. It refuses, and reports that rosters are left, until its next meeting.

**Test.** `a_head_whose_signer_falls_during_the_meeting_stops_no_answer` brings the revocation to either side before each flight in turn.
