# Bug 4050: a failed read at a start passed for damage

Status: fixed

**Found by** the simulator, with seed 4100001640. **Fixed.** The last fix of [bug 990](bug-990-a-start-needs-a-write.md) bred it.

A device was killed in a commit, and its disk failed some reads at the next start. It then said that its store was damaged, although no file was.

That fix halts the store if it cannot write such a commit again. But writing the head begins with reading it. Those reads now come first, and fail the start as any other read does.

The test is `no_failed_read_passes_for_a_commit_that_cannot_be_made_durable`. It costs nothing.
