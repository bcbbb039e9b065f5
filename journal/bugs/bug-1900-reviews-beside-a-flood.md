# Bug 1900: reviews of the awaited facts hold up a meeting beside a flood

Status: fixed

**Found by** the runs for speed. **Fixed.** No answer was wrong, nothing was lost, and the revocation was not held up.

`harder-floods` has two meetings of 2 s beside 500,000 sybil facts, in which 300 honest facts must cross. In [the runs for speed](../checks/speed-against-0.1.0.md) the second was sometimes cut with honest facts missing: in the one run of `c36e6ad0`, in one of two of `c588430d` and of `215e0d4c`, and in one of three of 0.1.0.
We had taken it for [bug 1242](bug-1242-a-flood-in-an-honest-span.md), since three runs passed after that fix. That was a wrong guess.

We played that part alone, at `c588430d`, on 4 cores of a busy machine.

| the second meeting | runs | ms until the honest facts had crossed |
| --- | --- | --- |
| alone, or beside one more such run | 14 | 666 to 1,390, where the first meeting takes about 550 |
| beside 8 busy loops on its cores | 1 | 1,990 |
| beside 12 | 1 | never, with the same violation. The revocation took 59 ms |

So it waits for the processor, and in the runs for speed other floods are being signed on the same cores. The device that holds the flood keeps a core busy for the meeting's first 1.2 s.
In a profile, 69% of that device's samples in maintenance and the meeting are in `Ledger::review_awaited`, nearly all of them in `View::large_children`.
That review runs after each step of maintenance and for each agreement that a meeting records, under one mutex. So the meeting pays for its own, and by the code also waits for those of maintenance.
The caller between the two was inlined. It is probably `without_room_below`, whose result is not kept, as that of `without_room` is. We did not profile 0.1.0.

## Fix

Keeping that result until a fact is added would not do, since the meeting adds facts all the time. The kept result of `without_room` has the same flaw, when it searches from the top.

Both searches now remember each large subtree's large children (`ingest/large_children.rs`). They look for those of three quarters of the size that matters, so the list holds until the whole store has grown by the last quarter: 1.5 MB by default. Whether such a child is revoked or full is still read anew each time, so no refusal changes.

**Test.** `a_review_of_the_wait_does_not_search_the_flood_again` counts reads. Without the fix a review took 2,004 beside 15 MB of junk, and 51 without it.

**Cost.** A few more subtrees are measured. A live flood still causes one search for each 1.5 MB.
