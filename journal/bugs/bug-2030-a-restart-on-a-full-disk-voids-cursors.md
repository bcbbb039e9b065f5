# Bug 2030: a restart on a full disk voids the cursors

**Found by** independent checks of the clients, and of the record. **Open.**

A device takes a revocation on a full disk, gives out a cursor, and restarts. The cursor is then unknown, and its caller must read again from 0. Nothing is skipped.

The cursor points into the log's tail, which only memory and the home hold. A start makes that afresh, with other nonces and other ends of commits, so neither its check nor its position comes back.

None of these was built:

| option | why not |
| --- | --- |
| Give out the durable end | Each call repeats the tail, and one that is longer than a page is never listed to its end |
| Leave the nonce out of the check | The positions differ too |
| Write the tail from the reserve | That works once |
| Check by the durable end, and search for that after a restart | It repeats facts, and each place that is tried weakens the check of 24 bits. It is the likeliest fix |

The marked test is `a_cursor_from_a_full_disk_outlasts_a_restart`.
