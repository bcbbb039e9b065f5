# An independent check of the caches and the cheaper start

It covered [starts and questions](../decisions/starts-and-questions.md) and [the revoked keys in the index](../decisions/revoked-keys-in-the-index.md).
It mended [bug 1210](../bugs/bug-1210-a-start-checks-a-sample.md) and [bug 1211](../bugs/bug-1211-reads-on-the-thread-that-accepts-peers.md).

## What held

| suspicion | what was tried |
| --- | --- |
| a stale yes or roster | `library/answers/cached.rs` asks everything after every step, in new views and old, with and without the caches. Its histories have pending notices and rosters, second enrollments, revocations that come first, full disks, failed commits, repairs and compactions. 400 of them showed no difference. With the notes about keys, rosters or revoked admins taken out, the first one fails |
| a digest that does not follow the keys | The same test compares it with that of a new store, which gets only the revocations |
| orphans stay behind after a migration | Four real daemons with stores of 0.1.0 and 3 million facts were upgraded one by one. An orphan crossed in all six meetings: with 0.1.0 in either role, and between two of this release, flushed under format 14 and under 15. The next meeting had under 2,500 bytes each time |
| a damaged digest | One spoilt byte in a real manifest failed its checksum, and the device refused to answer |
| the meetings of 0.1.0 were recorded again, and ask less | The test's code and its eight scenes are unchanged. Five recordings have the same length, and the others differ by 18 to 114 bytes. All eight scenes passed again with that release's program |

These were only read, and not run:

- **A thief who chooses keys** needs a collision of LtHash, on which the items rest already. Its known weakness is an element that is added 65,536 times, and a key is added once.
- **A shared commit** cannot fill a cache, since its view has staged records.
- **The candidates for a full subtree** rest on the store's cost, which never falls within a generation. No test of `no_room` fails if the note about new admins is taken out.

The caches, the feature bit and the digest in the manifest all stay: nothing simpler was found. The cap on a piece of the second copy stays so that the simulator checks in several jobs.

## The targets are still missed

At 3 million facts, on a machine with four busy threads for each core. The meeting brings 300 facts.

| unflushed facts | 0 | 300 | 600 | 900 |
| --- | --- | --- | --- | --- |
| cold: MiB until the daemon is ready | 2.0 | 7.0 | 9.9 | 12.7 |
| until the first meeting has ended (target 16) | 15.3 | 18.3 | 20.8 | 22.7 |
| warm: CPU ms until then, in two runs (target 60 ms in all) | 72; 63 | 72; 66 | 69; 95 | 102; 80 |

Until it is idle, a cold start reads 90 MiB, with the second copy. That check takes about 60 ms of CPU.
A flush whenever the device goes idle would give the first column, which just meets one target. It would add a table and its syncs to every meeting, whose own target is six syncs. It was not built.

A cached question by the API takes 26 µs of the daemon's CPU, and one that is asked for the first time 131. The lookups alone take about 48, so the second would miss 60 even with no change of thread.

## A test that does not always get its fault

`test_the_status_says_that_a_full_disk_holds_up_the_rest` failed in 6 of 87 runs under load: 1 of 42 before the fix of bug 1211, and 5 of 45 after. Each time the release had ended before the restart, with no fact pending, so the status was true.
The test makes a flush fail to cut the release short. By reading, the release skips its own flush if maintenance has just begun one, and then runs to its end. Since `1fa71d41` the test first checks that its fault has struck.
