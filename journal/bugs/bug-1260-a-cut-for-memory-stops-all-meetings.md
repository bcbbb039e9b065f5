# Bug 1260: in a crowd, a cut for memory stops all meetings, or drops an announcement

Status: fixed

Fixed. Both faults came with [the receiving pipeline](../decisions/receiving-pipeline.md), and neither was released.

## What happened

200 carriers called one depot, whose meetings then hold about all of their 16 MiB. We saw each fault once in four runs, after [openings had become faster](../decisions/waiting-for-turns.md), and in none of four before.
The causes were read from the traces and the code: we took no stack of the stopped process.

- **No link was served again,** while workers finished and the API answered. A meeting that cuts another waits for that one's lock, often during its own turn.
  The other may hold that lock while it waits for a turn, so a cut wakes it. But its workers now wait on the same condition, and the cut woke only one thread. Four such cuts hold all four turns for good.
- **One revocation was read and never committed.** Its meeting was cut before the worker had begun. Before the pipeline, an announcement was committed in the call that read it.
  Nothing had been acknowledged, but a carrier that drives on does not call again.

## The fix

A cut wakes all of the meeting's threads. `a_meeting_that_is_cut_leaves_none_of_its_threads_waiting_for_a_turn` guards that.

The second fault is [bug 1240](bug-1240-revocations-that-wait-for-a-worker.md), which an independent check found at the same time. Our own fix had the session commit the spared revocations when it was finished.
Seven more crowds with that one lost none. We dropped it for the other, which needs no second list. Eight crowds with that lost none either.
