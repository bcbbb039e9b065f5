# Bug 11023: one start of release 0.3.0 ends the wait for a lost roster

Status: open (wrong yes). **A lost removal, and a downgrade.** If a device has awaited a lost roster for over a period and is started once with release 0.3.0, it gives the roster up for good, and allows the removed member after the next upgrade too. Do not downgrade a device that refuses as `fact_awaited`.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 alone allows the member too. This is what the fix of [bug 371](bug-371-an-answer-before-the-remnants.md) leaves.

**Cause.** By reading, release 0.3.0 takes the quiet entry for expired and drops it. The store stays marked as checked, although the second folder still names the roster.

**Not fixed.** No fix has been attempted yet.

**Test.** None yet.
