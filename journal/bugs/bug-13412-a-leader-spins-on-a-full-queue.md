# Bug 13412: the leader of a meeting can spin for ever on a full queue

Status: fixed.

**Found by** [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md), on `551d4e9c`. The batch of 2,500 seeds from 133015000 with `--bulletins` never ended. One thread had used over nine minutes when it was examined. Seed 133015600 hangs alone, and on `c467e5f7` too. One device of its last meeting has `queued_spans` and `streamed_from` at 1, and the other has the usual queue.

**What a profile shows.** All 98 samples lie in one `Session::transmit`, within `Leader::ask_on`. They are in `Sweeps::next`, `Leader::push`, the queue's `evict`, `note_dropped` and `start_tasks`.

**Cause, from those samples and the code.** While no span is open, `ask_on` takes tasks from `Sweeps::next`, queues them and calls `start_tasks`. It stops only once a span is open or no task comes. If the queue is full and none of its tasks may start, each push evicts a task. `Sweeps::next` hands that one back, and nothing changes.

A print in that seed confirms it: the queue's cap is 1, and it holds one task of history, which waits for heads (`has_history_had_its_share`).

**Not known:** how the loop was entered while history had to wait, and what else on the device waits for that call. Release 0.3.0 has the same loop, but the rules for what may start have changed since, so a change of this release may have bred the hang.

**Fix.** The loop now ends when history waits for heads and the queue is full. The leader then waits for the next message, as it already did when it came to the loop in that state. Nothing changes while the queue has room, and no cost was seen. No independent check has tried the fix, and the simulator still has no watchdog for a call that never returns.

**Test.** `a_leader_does_not_spin_while_history_fills_its_queue` replays the seed, which hung without the fix. A seed keeps its meaning only while the code stays much the same.
