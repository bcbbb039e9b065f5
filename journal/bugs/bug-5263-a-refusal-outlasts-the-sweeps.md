# Bug 5263: a refusal about one team outlasts the last meetings

Status: open (stall). In one simulated run, a root goes on refusing about a team for which the other root awaits an admin.

**Found by** the simulator, `--bulletins --seed 7201197`. **Open.**

A root still refuses about `north/a` as `not_agreed` after the faults have ended. The other root has lost its past, and still names an admin of that team in `Lacks`. So the fixes of bugs 4051 and 4100 probably bred it. Why no other witness counts, and why that wait has not ended, was not traced. No fix was tried.

**Test.** `a_root_answers_again_although_the_other_has_awaited_an_admin`, marked.
