# Bug 11802: a compaction beside a meeting made calls fail with "the disk failed"

Status: fixed.

**Found by** an independent check of the bindings. An app compacted while meetings brought revocations. On a sound disk, `must_disconnect` and other calls failed for a moment, and told the operator to check the disk.

**Cause.** The end of a compaction fails the meetings that are under way, whose announced revocations then go to the write-ahead log. The device is not well until that is synced and applied. A question did not wait for that sync, and looked only once, so it reported an error of the disk that had never happened.

**Fix.** A question that finds the device not well waits for that sync, applies the log, and looks again. It stops waiting if the disk hangs, by the measure of [the watch on the disks](../../docs/disk.md#a-disk-that-hangs). A call that may not wait, and a call during a repair, fail at once as before.

**Test.** `a_compaction_beside_meetings_fails_no_question`. Four earlier forms of it delivered revocations without a meeting, and passed without the fix: a plain commit survives a compaction.

**Cost.** A call that used to fail now takes one sync longer, or up to 10 s on a disk that hangs. A device that is well takes one view fewer for each question.
