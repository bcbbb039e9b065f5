# Bug 5262: the status can miss a refusal below an admin that a witness lacks

Status: fixed

**Found by** the simulator, `--seed 7201242`. **Fixed.** The fix of [bug 4100](bug-4100-a-witness-lacks-a-roster.md) bred it. No answer is wrong.

The last witness awaits an admin of the whole network, and an earlier one awaits a roster of `north/a`. The device rightly refuses, but its status shows no refusal.

**Cause,** by reading. `any_warning_by_peer` tried only the teams that the last complete meeting's entries name. An admin's entry also stands for the teams below her scope. It now tries each team below those scopes that any agreement names. That costs no refusal, and no meeting anything.

**Test.** `the_status_tells_of_a_team_below_an_admin_that_the_witness_lacks`, whose seed failed before.
