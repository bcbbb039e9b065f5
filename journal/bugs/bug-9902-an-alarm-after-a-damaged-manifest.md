# Bug 9902: a damaged manifest raised the alarm for lost revocations

Status: open (stop). It was seen once, with a home far smaller than the default. After a damaged manifest and a kill, the repaired device says that it has lost revocations, and answers nothing until its operator declares them handed in again. No answer is wrong.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md#the-simulator), in seed 99100503 with `--behind`. It breaks promise 10. It also fails without the stream and without revocations that go ahead of a commit.

The device had met nobody. Its manifest was cut short, it was killed, and it repaired its store. It was in alarm when its first meeting began. Its `home_bytes` was 12 and its `name_bytes` 1.

**The cause is not shown.** The likely one: the log alone had some of its first revocations, since neither the home nor its names had room. A repaired store that has not caught up then counts as lost (`is_uncopied` in `revocations/home/applying.rs`), although the repair had kept every record.

Seed 99103067 with `--resuming` ends in the same alarm, with a home of 32 bytes, after a wipe, a provisioning and kills. Only the design's judge fails it. It may have another cause.

**Test.** `a_damaged_manifest_raises_no_alarm` is marked. A change of the meeting may give the seed another story.
