# Bug 211: a device catches up while a second round of orphans is still crossing

**Found by:** running `checker/tests/test_real_run.py` again and again, at `cdeb40f1`.

**Open.** The fix of [bug 178](bug-178-an-orphan-made-midway.md) brought it.

## How it showed

"An empty disk catches up first" was reported. A new device called a witness, which got three revocations from elsewhere in mid-meeting, and was then killed. The outcome was `cut`, and the new device had caught up, was confirmed, and answered.

The record does not show the messages, so it was staged. A relay cuts the link after a given number of bytes, and the witness gets an orphan before each flight.

| build | cuts | `cut`, and **caught up** |
| --- | --- | --- |
| `d65c0dc` | 31 | 0 |
| One with bug 13's fix, and not 178's | 31 | 0 |
| `cdeb40f1` | 31 | 5 |

[Promise 5.5](../docs/promises.md#5-a-yes-needs-agreement) asks for a meeting that is complete, and in which the orphans have crossed. So the judge is right, and was not changed.
The device has every live fact, and has had the first round. It can lack the revocation that the second was to bring, which its witness may have held from the start. Before bug 178's fix it lacked that too, and the meeting was called complete.

## Cause

`OrphanSwap::has_had_round` is true from the moment that a second round begins. That was meant for a meeting that leaves full subtrees out. Since bug 178's fix a meeting that agrees on every span can have a second round too.

## Fix

One was tried, and **failed**: `is_exhaustive` was made false while every span is agreed and the exchange `owes_orphans`. The test still failed, and 6 of 45 cuts caught the device up, against 7 without it. It was not kept.
So the cause above is not the whole of it. Probably the follower catches up between the two rounds, before it has heard of the second, as in [bug 217](bug-217-cut-between-two-rounds.md).
Bug 178's fix stays, since without it the same revocation is left behind with no cut at all.

## Test

`SecondRound` in `processes/test_cut_links.py` is expected to fail, and its control passes. Without the mark it passes on the build without bug 178's fix.
Until this is fixed, **`test_real_run.py` can fail by it**: see [the soak](bug-162-a-witness-falls-after-the-status.md#the-soak).
