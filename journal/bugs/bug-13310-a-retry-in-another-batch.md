# Bug 13310: after a failed import, only the very same batch ended the refusal

Status: fixed.

**Found by** an independent check of the clients, on real daemons. The fix of [bug 11100](bug-11100-a-failed-read-drops-a-removal.md) bred it for repairs and failed reads. On a full disk, release 0.3.0 has it too.

A client posted an enrollment and two rosters while the daemon repaired its index, and got `damaged`. After the repair it sent its outbox again, which had one more roster by then. Every fact was stored, and yet all teams were refused as `facts_missed` for a period. The same happened after a retry in another order or one by one, and after a request that had nothing new.

**Cause.** The gap's cause was one hash over the batch's rosters and admins, in order. Only an equal hash closed it.

**Fix.** The wait for that cause also lists the ids of the declined rosters and admins. An id is struck once the store holds that fact, or a later import has given it a final outcome. The last one ends the wait. A pending roster counts only on a whole device: a partial one may have refused its signer's enrollment because that came alone. The lists are a last field of the file `gap`, which release 0.3.0 skips. The cause is saved before its list, and a wait without a list lasts as before.

**What is left.** The identical batch is still needed in [four cases](../../docs/api.md#retrying-a-failed-request), such as over 4,096 missed facts, or a restart while the disk is still full.

**Test.** `the_facts_of_a_failed_import_may_come_again_in_any_way` and `an_import_of_nothing_new_during_a_repair_stops_no_team` in `library/store/faults/dropped_removals.rs`, and `so_does_handing_in_its_facts_one_by_one` in `meetings/same_facts/no_room/causes.rs`. They also check that a part of the batch ends nothing.

**Cost.** It adds no refusal. While such a wait lasts, the file has up to 128 KiB more, unless the disk is low on space. Each import, meeting and maintenance then makes up to 4,096 lookups, and writes the file if it has struck an id.
