# Bug 2607: a revoked thief is a lone depot's only witness, for itself

Status: limit B. **A depot that meets nobody but a thief goes on trusting that thief,** because the revocation never reaches it. The caller sends the same bytes whether it was revoked elsewhere, or is honest and as isolated as the depot. If the depot refused in both cases, two isolated honest devices would stop for good. An operator who prefers that refusal can set `news_within`.

**Found by** reading: the manual admits it, and `news_within` ends it. But that is off by default. **Open.**

All of a depot's agreements with honest devices have expired. A tablet that was revoked meanwhile calls, and the depot says yes for it on its word alone, as often as it comes.

**Tried, and not kept.** To wait for a second word once all agreements have expired is not enough, since the thief need only call before the last one does.
So [the attempt](bug-2607-a-second-word-in-each-period.patch) refuses about a key outside the device's own chain once the last word from outside that key's subtree is a period old.

| | refused within the hour after a contact, of 3,980 honest questions |
| --- | --- |
| as it is | 0.13% |
| the attempt | 0.13% |
| `news_within` of 72 hours | 40.5% |

That is `meetsync-lab bench --seed 1 refusals`, for Android, on the first 48 people of the workplace trace, for up to 12 days with 100 facts a day. The benchmark was changed to give the busiest phone a bulletin after a contact, at most every 12 hours.
Its phones boot each night and forget their agreements, so the attempt's rule hardly applies. That is also a hole: a restarted depot believes the thief again, unless the time of each last word goes to the disk.

**Two histories.** A depot has met nobody for a period, and from then on meets only one tablet. In the first, that was revoked meanwhile. In the second it is honest, and the two are cut off. The tablet holds and sends the same in both.
A refusal in the second lasts for good, with no fault and no boot, against promise 10. `a_depot_that_is_cut_off_with_one_tablet_goes_on_admitting_it` is that history, and fails with the attempt. A second stolen key, or the depot's own clerk, [would defeat it anyway](../rejected/bulletin-chain.md).

The marked test is `test_lone_depot`.

**An independent check** agrees with the two histories, by reading. A tablet that never heard of its revocation runs the unchanged program, so the depot gets the same bytes in both, and the refusal would stop two honest devices for good.
They cover only a depot that meets nobody outside the thief's subtree; any other honest witness either ends the yes or is limit B. They rest on promise 10, which gives way in the same history after a boot, so the default is a choice between two promises. The two equal figures above show nothing about the attempt's cost.
