# Bug 5263: a refusal about one team outlasts the last meetings

Status: fixed

**Found by** the simulator, `--bulletins --seed 7201197`. **Open.**

A root still refuses about `north/a` as `not_agreed` after the faults have ended. The other root has lost its past, and still names an admin of that team in `Lacks`. So the fixes of bugs 4051 and 4100 probably bred it. Why no other witness counts, and why that wait has not ended, was not traced. No fix was tried.

**Test.** `a_root_answers_again_although_the_other_has_awaited_an_admin`, marked.

## Traced

The seed was replayed on the code of 077a285c. `agreements` was shrunk to 1, so the first root kept only its latest agreement, which was always the one with the other root. That root awaited an admin whom nobody held, and said so. The refusal was right, and would have ended after one period.

The simulator lets that period pass only if some status says `fact_awaited`. The other root was unconfirmed, and its status said that instead. It now also waits if a device refuses about a team for which a witness has said that it lacks something. It waits once, and once more after an operator has had to step in. The test has lost its mark.
