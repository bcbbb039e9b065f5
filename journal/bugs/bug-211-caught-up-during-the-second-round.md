# Bug 211: a device catches up while a second round of orphans is still crossing

Status: fixed

**Found by:** running `checker/tests/test_real_run.py` again and again, at `cdeb40f1`.

The fix of [bug 178](bug-178-an-orphan-made-midway.md) brought it.

## How it showed

"An empty disk catches up first" was reported. A new device called a witness, which got three revocations from elsewhere in mid-meeting, and was then killed. The outcome was `cut`, and the new device had caught up, was confirmed, and answered.

The record does not show the messages, so it was staged. A relay cuts the link after a given number of bytes, and the witness gets an orphan before each flight.

| build | cuts | `cut`, and **caught up** |
| --- | --- | --- |
| `d65c0dc` | 31 | 0 |
| One with bug 13's fix, and not 178's | 31 | 0 |
| `cdeb40f1` | 31 | 5 |

[Promise 5.5](../../docs/behaviour.md#5-a-yes-needs-agreement) asks for a meeting that is complete, and in which the orphans have crossed. So the judge is right, and was not changed.
The device has every live fact, and has had the first round. It can lack the revocation that the second was to bring, which its witness may have held from the start. Before bug 178's fix it lacked that too, and the meeting was called complete.

## Cause

`UnattachedSwap::has_had_round` is true from the moment that a second round begins. That was meant for a meeting that leaves full subtrees out. Since bug 178's fix a meeting that agrees on every span can have a second round too.

## Fix

The first try **failed**: `is_exhaustive` was made false while every span is agreed and the exchange `owes_unattached`. The test still failed, and 6 of 45 cuts caught the device up, against 7 without it.
The rest of the cause was [bug 217](bug-217-cut-between-two-rounds.md): the follower caught up between the two rounds, before it had heard of the second. With that fixed too, a device in a meeting that agrees on every span catches up only when the last round has ended.

## Test

`SecondRound` in `processes/same_facts/test_cut_links.py`, which was expected to fail, and is unchanged.

## What it cost

See bug 217.

## The independent check

`SecondRound` and its control passed three times of three on the release build of `54f717a4`, in about 90 s each on a busy machine. With no cut, each of 53 new devices had caught up after one meeting with a witness, most of them while facts kept coming. The rest is in [bug 217](bug-217-cut-between-two-rounds.md#the-independent-check).
