# Bug 13315: a declined removal lost its place to two higher versions

Status: fixed. It was bred by the fix of [bug 13307](bug-13307-a-phone-awaits-a-twin.md), and was in no release in this form.

**Found by** an independent check of that fix, on real daemons, in 6 runs of 6.

A full disk declined a removal, and nobody brought it for a period. It then declined two rival lists of the next version, and 14 other rosters. Once those had come, the removed member was allowed.

**Cause.** On a full disk, the entry by list made way for the signer's two higher ones. The entry by id would have stood in for it, but that fix had ended it after a period.

**Fix.** That half of the fix is undone. The entry by id turns quiet again, and ends when the entry by list is satisfied. What is left is in [bug 13309](bug-13309-an-outranked-removal-makes-way.md).

**Cost.** If only another admin signs the declined version and list, the device goes on refusing until that roster or a higher version comes.

**Test.** `a_declined_roster_outlasts_two_higher_ones_and_others_that_fill_the_reserve`.
