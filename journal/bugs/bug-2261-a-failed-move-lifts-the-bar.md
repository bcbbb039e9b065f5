# Bug 2261: a failed move lets release 0.1.0 in

**Found by** an independent check of [the corrections](../corrections-of-the-disk-checked.md). **Open.** No fix bred it: it is a rest of [bug 2011](bug-2011-the-way-back-forgets-revocations.md), and older than the corrections.

On the way back, `never_restored` is removed while its volume is not mounted. The new program rightly refuses to start, but has already put an empty folder in the bar's place. With `store/` moved away, release 0.1.0 then imports the earlier export, and knows no revocation from since.

The guide's last step for that case avoids it: replace `store.revocations` with a copy of the former folder. Nothing enforces that step.

`follow` calls `make_way_for` before it reads the former folder. It could read first, or put the bar back when it refuses.

The marked test is `FailedMove.test_back_beside_the_store`. It looks for the bar, so that it needs no old program.
