# Bug 1291: an honest admin's subtree stays unsettled

**Found by:** [an independent check](../../results/promise-checks.md), once, in the `mixed` run at `ae546e76`. It is open, and has no test.

An admin's device of this release restarted, and called a witness, also of this release. It took 18 facts and sent 55, of which the peer counted 34 as received. After 149 ms both called the meeting partial, and the admin's report named its own subtree as unsettled.
It then answered about keys, but refused a roster as `not_agreed`. It was killed 0.13 s later, in its next meeting.

The refusal is safe, and its reason true. The judge files it under promise 11, since no flooded subtree explains it.
**Why the subtree stayed unsettled was not traced.** So it is not known whether the work on speed brought this. The judge was not changed, and the part was not run again.
