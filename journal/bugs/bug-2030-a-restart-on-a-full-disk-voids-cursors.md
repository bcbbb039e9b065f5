# Bug 2030: a restart on a full disk voids the cursors

Status: open (cost). If a full disk has taken over 64 revocations for which its log had no room, a restart makes the latest cursors void. A client of the API must then read again from 0. Nothing is skipped.

**Found by** independent checks of the clients, and of the record. **Partly fixed.**

A device takes a revocation on a full disk, gives out a cursor, and restarts. The cursor is then unknown, and its caller must read again from 0. Nothing is skipped.

The cursor points into the log's tail, which only memory and the home hold. A start makes that afresh, with other nonces and other ends of commits, so neither its check nor its position comes back.

None of these was built:

| option | why not |
| --- | --- |
| Give out the durable end | Each call repeats the tail, and one that is longer than a page is never listed to its end |
| Leave the nonce out of the check | The positions differ too |
| Write the tail from the reserve | That works once |
| Check by the durable end, and search for that after a restart | It repeats facts, and each place that is tried weakens the check of 24 bits |

## Fix

If the tail cannot be written, a caller gets the durable end plus the **number** of records since, with a check over the durable history and those facts' ids (`store/cursor.rs`). A start puts the same revocations there in the same order, so that cursor holds, also once the disk has taken them. It skips and repeats nothing. If they differ, it is unknown as before.

Every record is longer than 64 bytes. So up to that number, only one record's start fits a cursor, and the check keeps its 24 bits.

`a_cursor_from_a_full_disk_outlasts_a_restart` is unmarked, and `such_cursors_skip_and_repeat_nothing` is new.

**Cost.** Up to 64 records are read for such a cursor, and an unknown one takes 64 more small reads. Other cursors are unchanged.

**What is left.** A cursor beyond the 64th revocation that the log has not taken still ends with a restart. A larger count would fit several starts, and each would weaken the check. The marked test is `nor_do_those_after_many_revocations`.

The simulator's observer kept a raw position beside its cursor, and trusted it while the cursor held. After this fix it could read from the middle of a record, and so mark a sound store as damaged (seeds 7001341 with `--wide-damage` and 7001603 with `--resuming`). It now reads everything again if that position has moved.

An independent check took 12 cursors from a real daemon on a full disk, and killed it three times. Each still gave the right number of facts. Before the fix they were unknown. The observer's change is as strict: a full reading makes the same checks, and looks for losses too.
