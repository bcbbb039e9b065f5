# Bug 2782: `handover recover` takes two removals in one second for one

Status: fixed

**Found by** an independent check of the corrections to the tools. **Fixed.**

The fix of [bug 2770](bug-2770-a-copied-removal-counts-as-new.md) bred it, and names it as a cost. Release 0.2.0 has it too, and the fix of bug 2751 had closed it.

Bea and the successor remove x at one version in the same second, as two scripts might. Alma hears only of bea's removal, and puts him back. Her recovery undoes the successor's too. With a second between the removals, x stays out.

`History::drops` knows a copy by version and date alone. No fix was tried.

Marked test: `test_two_removals_in_one_second_are_two`.

It was ended by undoing [the fix that bred it](bug-2770-removals-by-date.patch), and its test is no longer marked. The cost is that bugs 2770 and 2774 are open again.
