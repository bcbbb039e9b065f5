# Bug 1221: a commit behind the log's tail gives the second copy a wrong checkpoint

Status: fixed

**Found by** [an independent check](../checks/durability-checked.md). **Fixed.** It was never released, and gave no wrong answer.

A checkpoint holds the log's last checksum. While the log has a tail in memory, a read beyond that gives nothing, which passed for a checksum of zero.
A commit with a revocation and other facts read it just then. So the next start took the store for one that may have lost facts, and read and rewrote the whole copy before it answered. At 3 million facts that is 60 MiB.

The other kind of commit already left the copy alone while there was a tail. That condition has moved into `try_copying`, which both use, and the home takes the revocations.

The test is `group_commit::a_commit_behind_the_logs_tail_leaves_a_second_copy_that_the_next_start_accepts`.
