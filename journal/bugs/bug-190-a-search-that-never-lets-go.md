# Bug 190: after one short meeting, two devices fell behind for good

Status: fixed

**Found by:** an independent check of the fix of bug 53, which caused it.

## How it showed

No thief. Two real daemons each got 20 new facts between meetings of 2.7 s on the poor link, and every meeting was complete. Then one lasted only 1.2 s. None of the next 11 was complete, and the facts that had not crossed grew from 40 to between 240 and 301, in four runs of four.
The earlier release was complete again after four more meetings, and so are the daemons with this fix. Without the short meeting all three stay complete.

## Cause

A search that was cut went on in the very next meeting, and the first question was divided for it. Going down the tree moves far fewer facts than one sketch would have. So that meeting was cut too, and its parts began the next search. The sketch that had always worked was never tried again.

## Fix

A search goes on only after a further meeting that began as usual has left something to search for, and then takes turns with such meetings (`meeting/reconcile/leader/resuming.rs`). A meeting that runs to its end forgets it, as before.

## Test

`two_devices_that_keep_up_do_so_again_after_meetings_that_were_too_short` in `meetings/converging/stalls/honest_backlog.rs`. It failed without the fix. The tests of bugs 51 to 54 pass unchanged.

## What it cost

A search that is needed takes up to about twice as many meetings.

| 700 differing facts | meetings before | now |
| --- | --- | --- |
| poor link, 3 s | 26 | 20 |
| poor link, 2 s | 162 | 256 |
| poor link, 1.5 s | 704 | 1,363 |
| weak link, 0.5 s | 188 | 340 |

After two short meetings in a row, the search still takes every other one. In the cases that were tried, the two were then complete up to three meetings later than with no search at all.
Two devices whose news is more than their meetings can carry fall behind with or without it.

## The independent check

It only read the fix, and found nothing. It ran neither the test nor any meetings that were cut short, so the fix has not been attacked on real daemons.
