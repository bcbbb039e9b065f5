# Bug 9902: a damaged manifest raised the alarm for lost revocations

Status: open (stop). **A needless alarm for lost revocations.** A device that has not caught up, and cannot write its second copy, may say that it has lost revocations although it has not. It then answers nothing until its operator declares that they were handed in again. This was seen only with far less room for revocations than the default. No answer is wrong.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md#the-simulator), in seed 99100503 with `--behind`. It breaks promise 10. It also fails without the stream and without revocations that go ahead of a commit.

In that seed the device had met nobody. Its manifest was cut short, it was killed, and it repaired its store. It was in alarm when its first meeting began. Its `wal_bytes` was 12 and its `name_bytes` 1.

The two seeds have different causes, which traces of the places that raise the alarm have shown. Both need a device with no room for the names of revoked keys. By default that room is 6 MiB.

**In this seed the alarm is right, and the judge is wrong.** The simulator imported a revocation in the middle of the repair (`maintain_beside`). The store could not take it, and not even its key's name had room, which raises the alarm by design, as in [bug 4502](bug-4502-alarm-with-a-tiny-home.md). The judge notes that only if the store is still unreadable after the call (`may_doubt`), and this call was the repair. The judge has not been changed. Our first guess, that the log alone held some revocations, was wrong for this seed.

**In seed 99103067 with `--resuming` the alarm is needless.** The store had just been provisioned, and had not caught up. At its first start the second copy could not be filled, and the names of five revocations had no room, so the device noted that the log alone has some (`is_uncopied`). At any start, such a store counts as lost if it has not caught up (`revocations/home/applying.rs`), although this one was intact.
The note does not say which store it speaks of, so a start cannot tell that store from a new one after a wipe. A fix would record the store's id and the log's end with the note. That changes the format of the write-ahead log's label, and a mistake there would forget a revocation, so it was left.

**Test.** `a_damaged_manifest_raises_no_alarm` is marked. A change of the meeting may give the seed another story.
