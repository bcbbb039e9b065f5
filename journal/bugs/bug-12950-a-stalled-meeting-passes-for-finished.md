# Bug 12950: a meeting that stalls with a few subtrees left passes for a finished one

Status: fixed.

**Found by** an independent check of clients' records, in which 11 meetings that had ended early said `partial` and not `cut`. It was then staged on real daemons, with a relay that closes or falls silent while one admin's 1,500 enrollments cross. Release 0.3.0 has it too.

**The outcome is no bug.** `partial` says that all is reconciled outside the subtrees in `unsettled`, and that was true in each staged meeting. It is how a meeting beside a flood tells that the honest facts have crossed. The API's manual did not say that such a meeting may have ended early, and now does.

**The fault was missing.** If the link closed, the report had the fault `link`. If it fell silent, as when a phone walks out of range, the report had none, in 4 of 4 partial meetings. Nor had it after a failure of the disk, the peer or the memory.
By reading, the schedule then took the meeting for finished, so it dropped the call that it owed and waited its usual pause. The daemon did not count the stall, after which it sends smaller packets. No answer was wrong.

**Cause.** `Meeting::fail` named the fault only for the outcome `cut`. The drivers, which see a link close, name it for `partial` too.

**Fix.** It also names it for a partial meeting that has subtrees left and has not run to its end.

**Test.** `a_meeting_that_stalls_with_one_subtree_left_blames_the_link`, in `meeting/tests.rs`.

**Cost.** No refusals. Such a meeting is now followed up like one whose link has closed. `meetsync meet` still exits with 0 after any partial meeting, and prints the subtrees.
