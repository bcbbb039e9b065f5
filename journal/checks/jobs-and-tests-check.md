# An independent check of the whole-store jobs, and of the tests that the work on speed changed

The checker wrote none of that code. [Its run against the promises](earlier-promise-checks.md#ae546e76) has its own page.

## The tests

The names and bodies of all Rust tests were compared with those at `f4fc2944`, and the differences of the Python tests, the judges and the planted bugs were read. No test was removed.

| what was loosened | what was done |
| --- | --- |
| **`scripts/plant-bugs` no longer compiled.** An import had moved, and `--check` only looks for each text | Mended |
| `shared_keys_cost_no_more_reads_at_another_salt` had a new seed, the same as its neighbour's | It has its first seed again, and both pass |
| `an_audit_keeps_few_bytes_for_each_fact` now has a disk with room. Its bound had held on any disk | A second test has no room. It fails, with 122 bytes against 60: [bug 1290](../bugs/bug-1290-an-audit-on-a-tight-disk.md), which is open |
| In `test_quiet_on_a_tight_disk.py` the two controls got the marked test's delay | They run with and without it. The marked test keeps the delay, which only makes its failure certain |
| `stop_halfway` in `test_releasing.py` repeats a set-up that leaves no mark, so it would hide a mark that is sometimes lost | Such a set-up must have released every fact. That was reached twice in 60 runs, and held |
| The planted bug `full-subtree-not-probed` left out the survey too, which is easier to catch | It leaves out only the probes again |

**Workers and smaller caps change the story of a saved seed,** although no earlier draw moves. So the simulator was built once without either, and with the judge of the design as it was before the smaller caps.
At `66b98ff2` all 101 tests of seeds and of found scripts passed that way too. The suite does not keep that mode.

**The judges' changes for [small caps](../decisions/small-caps.md#what-the-judges-learned)** follow the library's bounds, and the usual values are those that they had. Three excuses are wider with the usual caps too, but only past 64 orphans, 64 sponsors or 256 names.
In up to a tenth of the seeds the contract's judge excuses any missing orphan. They were left so. [The narrower judges](../decisions/narrower-judges.md) excuse nothing new.

At `e414951a` the judges catch 58 of the 64 planted bugs. The other six are [those that were not caught before](../decisions/contract-judge.md). Before the smaller caps, each was missed again in 400 or 2,000 seeds.

As strict as before:

- The two restated tests of [the receiving pipeline](../decisions/receiving-pipeline.md#tests-that-were-restated), and about twenty that now take a figure from `Caps`.
- The four listing tests. Their scene differs, but `so_does_the_work_that_a_meeting_does_in_pieces` still demands that it takes several pieces.
- The test of [bug 1210](../bugs/bug-1210-a-start-checks-a-sample.md), which is stricter. The simulator's small pieces of the second copy were taken out for a time to suit that bug, and are back.
- Three tests that pin a figure of the design, and pin the new one as exactly: the slices, the queue's room, and the first question about members (160 for 256).

The new recording of meetings with release 0.1.0 was not read. The `mixed` run meets that program itself.

## The jobs

A release build of `44a90496`, on a store of 250,000 facts with 20,500 revoked keys. Stores were compared by the audit's digests. No answer was wrong, and nothing acknowledged was lost.

| tried | result |
| --- | --- |
| 14 kills of a daemon that compacts and revokes, 7 of them while it rewrote the second copy. After 8, `store/` was deleted | All 668 acknowledged revocations were there |
| A compaction with 0 to 110 MiB free, and a disk that fills during it or during that rewrite. Then a revocation, a kill and a wipe | It ends, or says that the disk is full and gives the room back. All 9 revocations stayed |
| 20 revocations before an export, and 24 while it waited for its reader | The bundle had all, and the 20 in its first part |
| That bundle into release 0.1.0, its export back, and its store migrated and compacted | The same digests each time |
| A bundle that the daemon's death cut short | It is reported as cut short, and brings all 44 |
| 2,642 pending facts, an import that is killed four times, then export, compact, export | The digests and the bundle of a store that never had any |
| `provision` killed five times; `provision` and `import` on a disk that fills, and again with room | The right digests. The killed device kept a revocation that the snapshot lacked |
| A flipped bit in the log under `audit`, `compact` and `export`, and in a snapshot | Each stops and says so. The repair loses nothing |
| `GET /v1/export/file` on the console's port, and with bad cursors | 403; 400 or 410 |
| The audit's scratch file | It is in `store/`, with no name, and has 103 bytes a fact |

The kills of a compaction, the full disks and the exports were repeated at `ae546e76`, and held.

Two messages of `export` gave no cure, and are mended. After a compaction it spoke of a cursor, which `test_during_an_export.py` now guards. With a daemon of 0.1.0 it spoke of an endpoint, which has no test.

The scratch file is simpler than a pass for each range of ids, but only that would end bug 1290. Not tried: a real power cut, 3 million facts, and the progress bars on a terminal.
