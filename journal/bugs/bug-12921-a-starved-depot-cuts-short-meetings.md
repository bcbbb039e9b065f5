# Bug 12921: a depot that is short of processor time cuts a crowd's short meetings

Status: open (stall). If a depot has more callers than `max_meetings` and is so slow that each meeting takes over 10 s, it cuts meetings that have little left to send. The next meeting goes on from there. Give the depot more processor time, or call again.

**Found by** the suite, on a machine of 32 cores with a load of about 100. `five_hundred_callers_fit_within_the_usual_limit_on_open_files` took 46 s where it usually takes 10 s, and the depot cut 7 of its callers for others.

**No recent fix bred it.** The first guess was the queue's further places ([bug 8900](bug-8900-a-thief-makes-a-crowd-queue.md)). But these callers are all children of the root, so none gets such a place. The warning "too many meetings at once" also comes over 400 times in a run that passes. Pinned to one core beside busy loops, the test fails in the same way in two older settings:

| depot | busy loops | seconds |
| --- | --- | --- |
| with the rule for stepping back from before [bug 12700](bug-12700-nobody-steps-back-after-a-standstill.md) | 4 | 57 |
| an optimised build of bfbd09b2 | 1 | 42 |
| the same | 3 | 50 |

**Cause.** 128 meetings share the processor, and the older 64 are displaced. Those get 10 s by the clock, however little of the processor they have had.

**Why it is open.** These were considered, and none was built.

- More time for any small meeting that moves would let backlogs on slow links hold their places longer, while a crowd waits.
- Stopping the clock while the depot is the slow side would not help when the callers are slow, as they are in this test.
- With either, a crowd that takes over 30 s would still be cut in the queue.

**Test.** `a_short_meeting_that_moves_is_not_cut_on_a_slow_depot`, in `daemon/meetings/displaced.rs`, is marked. The test of 500 callers is unchanged, and still fails on a machine that is starved.
