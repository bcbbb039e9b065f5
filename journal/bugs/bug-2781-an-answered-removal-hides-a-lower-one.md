# Bug 2781: `handover recover` overlooks a later removal below an answered one

Status: fixed

**Found by** an independent check of the corrections to the tools. **Fixed.**

The fix of [bug 2770](bug-2770-a-copied-removal-counts-as-new.md) bred this case. Release 0.2.0 has it too, and the fix of bug 2751 had closed it.

The leaver removes x at version 3, and alma puts him back. The successor, who has heard neither, then removes him at version 2. x is denied until alma, who holds that removal, recovers. The plan lists him, with its general LOOK.

`History::last_live_drop` gives only the highest removal, which is answered. The likely fix is to ask that every live removal be answered. It was not tried.

Marked test: `test_a_later_removal_has_a_lower_version_than_an_answered_one`.

It was ended by undoing [the fix that bred it](bug-2770-removals-by-date.patch), and its test is no longer marked. The cost is that bugs 2770 and 2774 are open again.
