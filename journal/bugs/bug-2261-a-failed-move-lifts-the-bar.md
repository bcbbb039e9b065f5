# Bug 2261: a failed move lets release 0.1.0 in

Status: fixed

**Found by** an independent check of [the corrections](../checks/corrections-of-the-disk-checked.md). **Fixed.** No fix bred it: it is a rest of [bug 2011](bug-2011-the-way-back-forgets-revocations.md), and older than the corrections.

On the way back, `never_restored` is removed while its volume is not mounted. The new program rightly refuses to start, but has already put an empty folder in the bar's place. With `store/` moved away, release 0.1.0 then imports the earlier export, and knows no revocation from since.

`follow` lifted the bar before it had read the former folder. To read first would still have left a partial copy after a full disk or a kill. So the copy is gathered in `store.revocations-returning`, which takes the bar's name only when it is whole. A start that finds that folder and no bar finishes the step.

It costs one more reading of the copy, once. A kill between the bar's removal and the renaming leaves no bar until the next start.

The test is `FailedMove.test_back_beside_the_store`. It looks for the bar, so that it needs no old program.
