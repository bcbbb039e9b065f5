# Bug 1291: an honest admin's subtree stays unsettled

Status: fixed

**Found by:** [an independent check](../checks/earlier-promise-checks.md#ae546e76), once, in the `mixed` run at `ae546e76`. **Fixed:** the link had gone down, and the report did not say so.

An admin's device of this release restarted, and called a witness, also of this release. It took 18 facts and sent 55, of which the peer counted 34 as received. After 149 ms both called the meeting partial, and the admin's report named its own subtree as unsettled.
It then answered about keys, but refused a roster as `not_agreed`. It was killed 0.13 s later, in its next meeting.

The refusal is safe, and its reason true. The judge files it under promise 11, since no flooded subtree explains it.
**Why the subtree stayed unsettled was not traced.** So it is not known whether the work on speed brought this. The judge was not changed, and the part was not run again.

## The cause

We suspected the late changes to sweeps and dividing, wrongly. The record shows that **neither side's report has a reason.** A meeting that runs to its end and is not complete always has one, on both sides. So this one was ended from outside.
The counts agree: the listener sent 20 facts and 18 came. The checker's relay cuts one stream in twenty at a random byte, and does not record that. The admin's subtree was the last one open, since a key below it had just signed many rosters.

A meeting is called partial whenever only a few narrow subtrees are left, also if time has run out. But only a `cut` one was given the link as its reason. So neither a person nor the judge could tell this from a meeting that had given up on the subtree.

## The fix

Such a report now has the reason, and the fault `link`. The test is `a_partial_meeting_that_the_link_has_ended_says_so`.

The judge took every partial meeting for a finished one. It now accepts `not_agreed` after one that the link has ended, but only if the refusal names a subtree that this meeting left. It still counts the refusal. That is tested in `test_a_link_that_went_down_explains_only_the_subtrees_that_it_left`.
