# Bug 13200: the daemon's timing calls a wait for a core computing

Status: fixed.

**Found by** profiling what [the fleet of 40,000](../decisions/whole-fleet-third.md) had reported: beside a flood, a taker seemed to compute for 30 to 65 ms before a carried revocation was in force.

The row `late` showed the same on a busy machine, with 20 to 92 ms of "other computing" in about a fifth of 104 meetings. But `perf` found at most 23 ms of processor time on all the taker's meeting threads, from link-up until the last key was in force. That was so with a flood of 20,000 facts and with one of 120,000. The meeting that reported 92 ms had used 16.

**Cause.** A worker's time goes on from that of the meeting's thread. The stopwatch knew that thread's state only as of its last wake, and called all from then until the worker began computing. That included its waits for a core, a turn and the disk. On busy cores the thread is hardly ever asleep for lack of input, so one such stretch covers several flights.

**Fix.** The library marks the moment at which it hands out a job, and the worker goes on from the thread's measured phases until then.

| `late` on an idle machine, with 24 meetings at once on 4 cores; three runs of 48 meetings | before | after |
| --- | --- | --- |
| other computing, mean ms | 31.9, 37.7, 17.5 | 5.0, 4.7, 3.4 |
| its highest | 136, 146, 122 | 20.1, 14.2, 14.7 |
| waiting for a processor, mean ms | 29.3, 31.2, 24.8 | 79.4, 67.3, 44.4 |

"Before" is `cc75889c`, and "after" also has a few unrelated fixes.

**No revocation is faster for it.** The fleet's totals stand, but its split into computing and waiting does not. The fleet has not run again, so it is an inference that its 30 to 65 ms were waits too. Why its listeners were slower than its dialers is still not known.

**What the taker does compute** is 8 to 12 ms in the mean, over all flights. About a quarter is the commits. The largest other part is solving the peer's short sketch, with 1 to 3 ms, which is done again when a commit has moved the log's end. Its own announcement takes 1 ms. None of that was changed.

**Test.** `a_wait_of_the_meetings_thread_before_it_hands_out_a_job_is_not_called_computing` in the program's `stopwatch.rs`.

**Cost.** A daemon that times itself reads its clocks twice more for each job. No fix bred this bug.
