# Bug 13412: the leader of a meeting can spin for ever on a full queue

Status: open (stop). **A meeting that never returns.** In one of about 77,000 seeds of the simulator, one call into a meeting looped for ever and took a whole core. That needs a full queue of spans, none of which may start. The seed had shrunk that queue from 1,024 places to 1, and it is not known whether the usual size can hang. If a daemon or an app hangs so, restart it.

**Found by** [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md), on `551d4e9c`. The batch of 2,500 seeds from 133015000 with `--bulletins` never ended. One thread had used over nine minutes when it was examined. Seed 133015600 hangs alone, and on `c467e5f7` too. One device of its last meeting has `queued_spans` and `streamed_from` at 1, and the other has the usual queue.

**What a profile shows.** All 98 samples lie in one `Session::transmit`, within `Leader::ask_on`. They are in `Sweeps::next`, `Leader::push`, the queue's `evict`, `note_dropped` and `start_tasks`.

**Cause, from those samples and the code.** While no span is open, `ask_on` takes tasks from `Sweeps::next`, queues them and calls `start_tasks`. It stops only once a span is open or no task comes. If the queue is full and none of its tasks may start, each push evicts a task. `Sweeps::next` hands that one back, and nothing changes.

A print in that seed confirms it: the queue's cap is 1, and it holds one task of history, which waits for heads (`has_history_had_its_share`).

**Not known:** how the loop was entered while history had to wait, and what else on the device waits for that call. Release 0.3.0 has the same loop, but the rules for what may start have changed since, so a change of this release may have bred the hang.

**Not attempted.** It was found minutes before the release. A likely fix is to leave the loop when `start_tasks` has left tasks in the queue, and to let a waiting task start when nothing is open. There is no test, and the simulator has no watchdog for a call that never returns.
