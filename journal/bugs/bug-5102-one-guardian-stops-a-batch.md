# Bug 5102: one fallen guardian stopped a whole batch after its rosters were signed

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.** The fix of bug 4252 bred it.

`enroll-all` listed all four keys, enrolled none, and said that nothing was signed. Its plan did not look at guardians, and the library refused the whole commit.

The plan now leaves out a row whose [review](bug-5101-a-second-sponsor-takes-a-revoked-guardian.md) has a fallen guardian. A revocation that comes between the plan and the signing still stops that run. The next one finishes the other rows, and that key stays listed but not enrolled.

Test: `test_a_batch_leaves_that_row_out`. It costs nothing.

An independent check reran the first case: the other three rows are enrolled and listed.
