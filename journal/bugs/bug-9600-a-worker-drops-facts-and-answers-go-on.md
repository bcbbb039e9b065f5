# Bug 9600: a worker dropped facts unread, and old agreements went on answering

Status: fixed

**Found by** seed 8701041. [An earlier check](../checks/check-of-the-roster-names-and-accounts.md#the-simulator) had taken it for a fault of the judge.

A failed read can keep a device from unpacking facts, and any of those may be a revocation. So it ends all its agreements. When a worker had the failed read, that happened only in the session's next call. The device answered in between, and then refused with no new cause, which is what the judge reported.

**Fix.** The worker ends the agreements itself, after that very job (`device/meet/worker.rs`).

**Test.** `answers_end_with_the_very_job_of_a_worker_that_cannot_read` runs that seed. It fails with this change alone switched off. No test covers the same step in a worker's thread.
