# Bug 9902: a damaged manifest raised the alarm for lost revocations

Status: fixed in the judge. The product was right.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md#the-simulator), in seed 99100503 with `--behind`. It also fails without the stream and without revocations that go ahead of a commit.

In that seed the device had met nobody. Its manifest was cut short, it was killed, and it repaired its store. It was in alarm when its first meeting began. Its `wal_bytes` was 12 and its `name_bytes` 1. By default the room for names is 6 MiB.

**In this seed the alarm is right, and the judge is wrong.** The simulator imported a revocation in the middle of the repair (`maintain_beside`). The store could not take it, and not even its key's name had room, which raises the alarm by design, as in [bug 4502](bug-4502-alarm-with-a-tiny-home.md). The judge noted that only if the store was still unreadable after the call, and this call was the repair. It now also notes it if the store was unreadable before the call. Our first guess, that the log alone held some revocations, was wrong for this seed.

**In seed 99103067 with `--resuming` the alarm was needless.** That is [bug 12853](bug-12853-a-needless-alarm-before-catching-up.md), which is fixed.

**Test.** `a_damaged_manifest_raises_no_alarm` fails with the old judge. A change of the meeting may give the seed another story.
