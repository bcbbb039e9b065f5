# Bug 1270: a dropped span is never asked about

Status: fixed

Fixed. Release 0.1.0 has it.

## What happened

The leader queues up to 1,024 spans, and beyond that the busiest subtree loses one "until the next sweep". But a sweep was due only if the last had changed something.
If the spans that stayed were all given up or left out, nothing had, and the meeting ended without the dropped ones. Nothing made the next meeting drop others.

With [a queue of 1 to 4](../decisions/small-caps.md#every-cap), seed 1100 ended with a device that **still trusted a key whose revocation its peer held**, after a meeting that ran to its end. That breaks line 9.
In seed 944 a root's enrollment stayed behind. Both meetings were reported as cut, and no wrong yes was seen. It was not reproduced with a queue of 1,024.

## The fix

| option | why not |
| --- | --- |
| sweep again after any drop | It drops the same spans, for ever |
| keep the dropped spans, or those that were given up | Another list that a thief can lengthen |
| drop by lot | The meeting cannot know when to end |
| **keep the dropped task with the lowest address** | chosen |

After a sweep that has moved no fact, the leader takes up that task alone, and then each open span behind it (`Sweeps::next`). Each step begins further on or is narrower, so it ends.
That costs a round trip for each span, in order of address and not by fair shares. It happens only after an overflow, and as soon as a fact moves, the usual sweep follows.

`spans_that_had_no_place_in_the_queue_are_asked_about_though_all_others_are_given_up` guards it.
