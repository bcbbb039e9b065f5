# Bug 11010: a kill during `handover recover` let a removed member in

Status: fixed.

**Found by** an independent check of handovers under kills. An admin's plan had over 1,024 facts, and her daemon was killed after the first commit. A member whom she had removed was then allowed on every device, by another admin's older roster.

**Cause.** The copies were committed with the enrollments ahead of the rosters. The member was trusted again before the roster that removes him was in force.

**Fix.** Enrollments are committed last. A takeover and a device that follows a handover had the same order, which would have done the same harm once the leaver was revoked. All three use one function.

**Test.** `no_part_of_a_large_late_copy_trusts_a_member_ahead_of_the_roster_that_removes_it` looks after each commit.

**Cost.** None. After such a kill, some keys stay cut off until the command is run again, as some rosters did before.
