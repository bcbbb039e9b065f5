# Bug 3460: three of 1,000 seeds that aim at the home fail

Status: fixed

**Found by** the simulator, at `260534a6`, with `--from 3300000000 --seeds 1000 --at-home`. **Fixed,** but for the third seed, which is [bug 4000](bug-4000-a-lost-seal-and-a-kill.md).

## 3300000859: a revocation is lost unnoticed

The loss was real, and release 0.2.0 has it. The disk was full, so the home had the only copy, and that came to lie under a bad sector. The device was then killed between writing another record and the label. The label asked for 21 records, and the start found 21: the new one made up for the lost one. On real programs, with both files damaged, `check` then said yes for the revoked key.

A count does not say *which* records it means. The label now has an **extent**: where the counted records end in its own file. Those behind it are used, but make up for nothing. Behind an earlier label of the other file they still count, since labels are not synced.

The same mistake had three more forms:

- A record that a kill had left uncounted stayed so, if it was the first that the log lacked. It was in force all the same. A start now counts it.
- Records that stand in for the second copy, or that come from a file which is read late, were added without being counted. Each save now counts all, if it counts any.
- A start that waited for an unreadable file wrote a count of none into the other.

The tests are in `never_forgotten/home/counting.rs`. The second form has none.

**Cost.** Up to 11 bytes in the label's 64, and no sync. Release 0.2.0 ignores them, and its labels are read as before. That was run both ways on real programs.

| option | why not |
| --- | --- |
| count before the write | Each torn write would raise the alarm |
| any gap between records is a loss | So would one flipped bit in each file |

## 3300000080: a root does not mend itself

`maintain` had just made the device well, as the home could be read again, and returned that it had done nothing. The first read then found damage, which the simulator no longer gave it the chance to repair. The daemon and the bindings would have been woken for that. Getting well now counts as a job.
