# Bug 11210: the ballast takes all of a quota, or every free inode

Status: fixed.

**Found by** a check that replayed other systems' bug reports on real daemons.

In a home with a quota of 80 MiB, or on an ext4 with few inodes, the user could save no file once the daemon had started.

**Cause.** The ballast went by the free bytes, which show neither limit, and kept all that it had when growing failed.

**Fix.** If growing fails although the disk shows room, the ballast gives half back, and grows no further in that process. It keeps what it had at the start, or each start on a full quota would halve it.

**Test.** `the_ballast_leaves_half_of_a_quota_and_keeps_its_own_half_once_that_is_full`.

**Cost.** Each start finds the limit anew, so the quota is full for a moment.
