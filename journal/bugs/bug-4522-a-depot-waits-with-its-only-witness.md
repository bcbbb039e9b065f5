# Bug 4522: a depot refuses about a team for as long as its only witness awaits a roster

**Found by** the simulator, `--partial --seed 4200009957`. **Open.**

One depot's full disk declined a roster. After the faults had ended, the other depot still refused about `north/a` as `not_agreed`, in spite of three complete meetings.

**Likely cause,** by reading only, since this fleet's trace shows no messages: the cost that [bug 4100](bug-4100-a-witness-lacks-a-roster.md) states. The first depot names the roster in `Lacks` until it gets it or gives it up, a period later. The judge of this fleet allows such a wait only to the device whose own disk had trouble.

Answering on that witness's word would bring back bug 4100. The judge is unchanged.

**Test.** `a_depot_answers_again_although_…` is marked.
