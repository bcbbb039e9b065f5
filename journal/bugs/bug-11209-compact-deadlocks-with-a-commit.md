# Bug 11209: `compact` deadlocks with a commit if `store/paired` is missing

Status: fixed.

**Found by** an independent check of the store, on real daemons.

The compaction and every commit hung for good, in 7 of 7 runs on one core.

**Cause.** The check of the folder stamps held their lock and waited for the log's. A commit takes the two the other way round.

**Fix.** The check makes its calls of the store without that lock. The locks of the manifest, the log, the write-ahead log and the stamps now have ranks (`platform/ranked.rs`), and a debug build panics if a thread waits for them out of order. The ranks at once showed that a commit itself waited for the log under the stamps' lock. It now takes the log's first. The library's other locks have no rank yet.

**Test.** `a_compaction_of_a_store_that_has_lost_its_pairing_takes_its_locks_in_order`, which needs no race.

**Cost.** None in a release build.
