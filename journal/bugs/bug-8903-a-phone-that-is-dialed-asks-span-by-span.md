# Bug 8903: a partial phone that is dialed can spend its whole timeout on questions

Status: open (stall). If a partial phone's scopes have had very many admins and devices, a meeting in which a whole device dials the phone is expensive. Even with no news it can take half a megabyte and over a second of the phone's processor, and it is cut if that outlasts `idle_timeout`. Let the phone dial instead, or raise that timeout.

**Found by** the history checker with `--partial --old-program`, in [an independent check](../checks/check-of-the-faster-meeting.md). No answer is wrong, and the speed work did not breed it.

After the faults had stopped, three whole devices dialed one phone at once, again and again for seven minutes. It kept eight teams, held 5,487 facts, and the checker's timeout is 3 s.
The meetings were cut as "nothing moved for too long", after about 190 KB and no fact. The phone's processor was busy with sets of spans. The fleet never settled, and the run was stopped.

Copies of the phone's and a depot's folders then met alone, with a timeout of 30 s, on debug builds and a loaded machine. These are the second, idle meetings:

| build | bytes from the phone | to the phone | seconds | outcome |
| --- | --- | --- | --- | --- |
| `200166c0`, before the speed work | 480,658 | 53,300 | 2.2 | finished |
| `51e724ce` | 480,594 | 53,984 | 1.4 | finished |

**Likely cause,** by reading. A partial leader asks about each kept span by itself, since it cannot tell what the follower has between them (`reconcile/leader/pieces.rs`). Only facts renew the timeout, and agreed spans do not.
The spans were not counted, and that it helps if the phone dials was not tried on these folders. [Bug 7102](bug-7102-an-earlier-depot-resends-the-network.md) has related costs.

**Measured since,** in a test of the library on a busy machine. A root had enrolled so many devices in the phone's team, and as many in another. One new fact crossed:

| devices | the phone is dialed: bytes, its reads, seconds | the phone dials |
| --- | --- | --- |
| 30 | 16 KB, 387, 0.02 | 7 KB, 192, 0.01 |
| 300 | 127 KB, 3,381, 1.4 | 42 KB, 1,580, 0.3 |
| 1,600 | 664 KB, 17,808, 68 | 207 KB, 8,230, 15 |

That bears out the cause. The cost follows the live keys that were enrolled from above the kept scopes.

**A design, which is not in the product.** An optional message compares up to 32 groups of kept spans by one fingerprint each, as `Everything` compares all of them. Only the groups that differ are divided or asked about. By arithmetic the last row would take about 5 KB. [The patch](bug-8903-compare-groups-of-spans.patch) has never been compiled. A second reader asked that it keep every guard of `Everything`, and that a group which matched before the members were settled cover no span that appears later.

The marked test is `a_phone_that_is_dialed_gets_a_new_fact_in_few_bytes_too`.
