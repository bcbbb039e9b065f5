# Bug 4522: a depot refuses about a team for as long as its only witness awaits a roster

Status: fixed

**Found by** the simulator, `--partial --seed 4200009957`. **The judge was wrong,** since the fix of [bug 4100](bug-4100-a-witness-lacks-a-roster.md), whose stated cost this is.

One depot's full disk declined a roster. After the faults had ended, the other depot still refused about `north/a` as `not_agreed`.

**Cause.** The first depot names the roster in `Lacks` until it gets it, or gives it up after a period. The judge demanded an answer at once, which is the wrong yes of bug 4100.

**Fix.** The judge puts that one question off, if the witness has had trouble with its disk, refuses about the team itself, and lacks a deciding roster or an admin of it that was handed in. All else is judged at once. Then a period passes, the devices meet again, and the answer is demanded. The product is unchanged.

**Test.** `a_depot_answers_again_although_the_other_once_had_a_full_disk`.

An independent reading found that the judge's change holds only under the conditions above.
