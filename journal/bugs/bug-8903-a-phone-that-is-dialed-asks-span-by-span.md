# Bug 8903: a partial phone that is dialed can spend its whole timeout on questions

Status: fixed.

**Found by** the history checker with `--partial --old-program`, in [an independent check](../checks/check-of-the-faster-meeting.md). No answer is wrong, and the speed work did not breed it.

After the faults had stopped, three whole devices dialed one phone at once, again and again for seven minutes. It kept eight teams, held 5,487 facts, and the checker's timeout is 3 s.
The meetings were cut as "nothing moved for too long", after about 190 KB and no fact. The phone's processor was busy with sets of spans. The fleet never settled, and the run was stopped.

Copies of the phone's and a depot's folders then met alone, with a timeout of 30 s, on debug builds and a loaded machine. These are the second, idle meetings:

| build | bytes from the phone | to the phone | seconds | outcome |
| --- | --- | --- | --- | --- |
| `200166c0`, before the speed work | 480,658 | 53,300 | 2.2 | finished |
| `51e724ce` | 480,594 | 53,984 | 1.4 | finished |

**Cause.** A partial leader asked about each kept span by itself, since it cannot tell what the follower has between them (`reconcile/leader/pieces.rs`). Only facts renew the timeout, and agreed spans do not.
The spans were not counted, and that it helps if the phone dials was not tried on these folders. [Bug 7102](bug-7102-an-earlier-depot-resends-the-network.md) has related costs.

**Measured since,** in a test of the library on a busy machine. A root had enrolled so many devices in the phone's team, and as many in another. One new fact crossed:

| devices | the phone is dialed: bytes, its reads, seconds | the phone dials |
| --- | --- | --- |
| 30 | 16 KB, 387, 0.02 | 7 KB, 192, 0.01 |
| 300 | 127 KB, 3,381, 1.4 | 42 KB, 1,580, 0.3 |
| 1,600 | 664 KB, 17,808, 68 | 207 KB, 8,230, 15 |

That bears out the cause. The cost follows the live keys that were enrolled from above the kept scopes.

**Fix.** [The leader compares groups of kept spans](../decisions/groups-of-spans.md) by one fingerprint each, and asks only about those that differ. The last two rows now take 7 KB and 8 KB if the phone is dialed, and 6 KB and 8 KB if it dials. With a peer of release 0.3.0 it is as before.

**Tests.** `a_phone_that_is_dialed_gets_a_new_fact_in_few_bytes_too` was marked. The two last tests in `large_teams.rs` are new, and the simulator shrinks the groups.

**Cost.** A round trip for each level of groups, if more than 32 spans are kept. No answer is refused that was not before.
