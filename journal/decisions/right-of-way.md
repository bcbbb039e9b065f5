# Revocations get the processor first

## The problem

A device that takes a week's backlog, an import or a merge keeps all its cores busy, and a revocation queues behind that work for the processor and for the commit lock.
The row `busy` of `scripts/speed meetings` measures it: one key, to or from a device whose two cores take two imports of 8,192 facts a request and a peer's backlog.
The limit is 0.54 round trips, and the target for the slowest 1% is 1.2.

**The target is missed.** The processor was the wrong guess for that row. Its bottleneck is the commit lock, which one import holds for the whole of its one commit.
A revocation now [goes ahead of that commit](ahead-of-a-commit.md).

## What was built

- **Bulk work pauses** (`platform/right_of_way.rs`) while another thread of the device has a claim: a step of a meeting before the peer is admitted, or the commit of a batch that is mostly revocations.
  Checks of 32 facts or more, flushes, merges and scrubs pause at each read of the index or the log, and at each signature. They hold no lock there. A pause lasts 100 ms at most, and the work then runs for as long again.
- **A revocation passes the commits that wait for the lock** (`store/group_commit.rs`). While it waits for the holder, all other bulk work is paused, so the holder has a core to itself.
- A thread that waits for a turn gives up its claim meanwhile, since bulk work may have the turns.

All of it is in the library. With one thread nothing ever pauses, so the simulator is unchanged.

## Options

| option | what came of it |
| --- | --- |
| a lower priority for bulk threads (`nice`, `SCHED_IDLE`) | Not built. An unprivileged thread cannot take it back, so checks would need threads apart from commits. Such a thread starves beside another app, and can be stopped inside the allocator, of which the daemon has two heaps |
| pausing for the whole opening, link waits included | Not built. A silent caller would stop bulk work for free, and a depot's core would idle |
| **pausing only while a claim's work runs** | chosen |
| an import drops its transaction for a waiting revocation, and begins again up to 12 times | Built, measured and left out: [the patch](right-of-way-restart.patch) |
| an import is split into several commits when a revocation waits | Not built. [The API](../../docs/api.md#post-v1facts) promises one commit. Between two parts a key could be trusted whose revocation is in the second, and moving all revocations and rosters into the first would keep about half of the wait |

## Figures

100 meetings each, seed 1, on 5 of 32 cores that others kept full. **The load was 2 to 11 times the cores and differed between the runs, so they do not show what the pause gains by itself.** That needs an idle machine.

| build | load | median | slowest 1% | a revocation's wait for the commit lock, ms: 75%, 90%, 99% |
| --- | --- | --- | --- | --- |
| before (`200166c0`) | 213 to 353 | 1.11 | 27.6 | |
| the pause and the lock's order | 114 to 127 | 1.06 | 5.5 | |
| the same again | 120 to 79 | 1.09 | 6.8 | 59, 155, 255 |
| with the restart | 79 to 73 | 0.98 | 8.2 | 6.5, 121, 230 |
| as landed, with no restart | 101 to 62 | 1.13 | 7.4 | |

The wait for the lock is most of the tail. The restart shortens the usual wait, and leaves the tail as it was. The likely cause, which was not traced: the row brings a revocation about as often as an import takes to stage, so the
restarts run out. Without a cap a thief's stream of revocations would starve every import. So it was left out, as a risk with no gain for the slowest 1%. Where revocations are rare it should help, which was not measured.

A peer's facts already end their commit after 64 facts if another waits. So a client that wants revocations in force quickly during an import sends it in small requests.
What would meet the target is a commit that is staged without the lock. Records and index entries hold their positions in the log, so that is a redesign of the store.

Audits, exports and compactions do not pause yet, and neither does the disk's queue: a write that has begun goes on.
