# Bug 6906: a gap's empty files kept the second folder's bar out

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md), by reading. The empty files of [the gap](../decisions/the-gap.md) bred it, and it was never released.

When `never_restored` is first set, the move empties `store.revocations/` and puts a file in its place, the bar. It took the gap's empty files for the host's, so the folder stayed and no later start could write the bar. The pointer was then the only record of where the second copy is.

**Fix.** The move knows those names.

**Test.** `the_files_that_a_gap_has_left_on_a_full_disk_do_not_keep_the_bar_out` in `seals/moving.rs`.
