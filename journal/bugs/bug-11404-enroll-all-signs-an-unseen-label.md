# Bug 11404: `enroll-all` signed a label that nobody saw

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

An admin left the cell `label` empty, since every member can read a label for ever. The request had a label of its own, which was signed. Neither the dry run nor the question showed it, nor the request's guardians.

**Cause.** The command printed only counts.

**Fix.** The dry run, the question, the result and the JSON give each row's file, key, role, scope, team, guardians and label, and say when a label is the request's own. The plan is checked against the facts again after the answer.

**Cost.** One line of output for each row.

**Test.** `Enrolling` in `nothing_unasked/test_open_questions.py`.
