# An independent check of the radio's pieces and of crowds

It ran real daemons, also beside 0.2.0, against the fixes of bugs 2023, 2403, 2046 and 2301 to 2303. Their first scripts all pass. The fix of bug 787 was only read.

It found bugs 2350 to 2354. These held:

- Quorums of 1 to 8 among 16 guardians crossed two hops with 30% loss, on radios of 40 to 1,300 bytes. No frame was too long.
- A relay with a full disk joined pieces, passed them on to a partial device, and kept the revocation after a kill.
- 100 callers on one link of 1 Mbit/s all got 30 revocations.

With 200 callers a depot has about 200 threads, as on 0.2.0. Its anonymous memory peaks at 41 MB, where 0.2.0 has 25 to 28 (debug builds).

## Changed tests

| test | verdict |
| --- | --- |
| `news_is_sent_at_once_…` | The old one demanded bug 2403, so it was wrong. Its assertions are the same, but nothing bounded the airtime of the fact that was taken out. `a_revocation_in_pieces_is_sent_no_more_often_than_any_other` now does. |
| the frozen orphan messages | As strict. The twelve rows are untouched, and every variant still needs one. |
| `test_the_schedule_ends_a_long_meeting…` | The old one never asked for the task that hangs up. The assertions are the same. |
| `a_meeting_in_which_too_much_changed…` | Sound by reading. Its first form was never committed, so the two could not be compared. It does not cover a metered link. |

This check changed `forgeries_change_nothing_and_cost_little`. It draws form 4, which has become a piece, and failed on `Heard::Piece` after 4,573 cases: about one run in 20. It now allows that answer only for form 4 with a place below the count, and passed 100,000 cases. Its inputs and bounds are the same.

## The corrections, checked in turn

A second independent check accepted the change to `forgeries_change_nothing_and_cost_little`, by reading. The lobby kept no place, and six radios fell silent in the end.
It found that the lobby's correction let keyless callers cut carriers, so that was undone, and it found bug 2355. One lead is untraced: beside 220 stalled calls, 26 of 84 carriers failed at the default `max_meetings`.
