# An independent check of the radio's news

It tried to break the fixes of bugs 2352, 2355 and 3270 to 3272, with real daemons on one KISS line, and apps on virtual Bluetooth controllers. Their cases pass. It found bugs 3440 to 3443.

## The caps

- Orphans need both their places and their one turn in eight: anyone can make them up, and fair shares alone would let them fill every idle turn.
- Unsent news needs its 1,024 places, since a thief decides how many there are. The smaller cut at a start was needless, and is gone.
- The 64 latest now only keep their repeats during a backlog, which matters on a lossy radio.

## Changed tests

Four tests in `revocations_cross/datagrams.rs` count frames, and were changed for bug 2352. Their old totals leave no room for a whole form at 124 bytes, so they demanded that bug. The new ones are accepted as its recorded cost, and are looser in total.

| test | old | new |
| --- | --- | --- |
| `news_is_sent_at_once_…` | exactly 12 | exactly 12 and 6 pieces; the gaps leave out the pieces' turns |
| `after_a_restart_the_latest_…` | under 96 | the same, and under 48 pieces |
| `in_a_crowd_…` | under 48 | the same, and under 72 with pieces |
| `a_revocation_in_pieces_…` | exactly 24 | exactly 30, still in 12 sendings |

This check made `a_flood_of_pieces_takes_bounded_memory` send four times the bound in place of 1,000, which no longer reaches it.
