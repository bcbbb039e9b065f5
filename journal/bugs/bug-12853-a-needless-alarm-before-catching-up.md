# Bug 12853: a store that had not caught up raised the alarm for revocations that it still had

Status: fixed if the note is made while the store has not caught up.

**Found by** the simulator, in seed 99103067 with `--resuming`. It was one of the two causes in [bug 9902](bug-9902-an-alarm-after-a-damaged-manifest.md).

**Cause.** If neither the second copy nor the write-ahead log has room for some revocations, or for their names, the write-ahead log notes that only the store has them. A start took every store that had not caught up for one that had replaced that store, and raised the alarm.

**Fix.** The process that first makes that note knows which store it speaks of, and sets a flag in that store's manifest. Whatever makes a store forget that it has caught up clears the flag too: a copy, a loss, or another store that has run in between. A new store does not have it. So the flag is as good as having caught up, and the write-ahead log's format is unchanged.

The file of bug 9902 had proposed to put the store's id and the log's end into the note. That would have been a second way to recognise an old copy, beside the one that a start already has.

**Tests.** `never_forgotten/wal/uncopied.rs` has a restart, a wipe, a restore, and a restore of a store that has the flag and lacks later revocations.

**Cost.** One write of the manifest. If that fails, or the process is killed before it, the next start raises the alarm as before. So does a start after `keep` was widened, on a store that had caught up when the note was made.
