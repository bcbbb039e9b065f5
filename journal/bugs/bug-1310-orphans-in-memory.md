# Bug 1310: memory grows with the orphans

Status: open (cost). A device's memory grows by about 80 bytes for each revoked key that has no live enrollment. Many such keys arise when a large subtree is cut off.

**Open.** No answer is wrong, and nothing is lost.

## What happens

The list of orphans has every revoked key with no live enrollment, and is kept in memory. If 12 of 25 regions are cut off at 3 million facts, that is about 140,000.
The daemon then idles at about 50 MiB, where 16 are allowed. The first list after a start takes seconds.

`status` needs it too, since it asks whom the latest revocations have reached, and takes those from an urgent export.
A profile of page faults showed two thirds of them in choosing the offer, which the request and maintenance each did.

## What was done

| peak MiB on that store, not compacted | `status` | a daemon that exports its orphans |
| --- | --- | --- |
| before | 125 | 116 |
| a sponsor's orphans share its chain, and the fair order copies no chain | 120 | 113 |
| and the offer makes no chain for each orphan | 80 | 72 |

The exported orphans were the same, byte for byte. The limit is 64 MiB, and idle memory did not fall. The first guess, that the copies in the list were most of it, was wrong.

Later the list became one sorted block, of 80 bytes an orphan. The B-tree had taken over 200, and the pass that filled it left its pages scattered.

| MiB, on another such store | `status`, peak | that daemon, peak | idle |
| --- | --- | --- | --- |
| before | 69 | 60 | 45 |
| after | 55 | 49 | 28 |

The export was the same again. So the peak is now within its limit at this size, and idle memory is not.

## What is left

No entry may just be dropped: two devices compare a digest of them all, and the rooms count them. A bound needs the list in the index, by group, with the offer read from there.
Making the offer only once at a time would lower the peak, but a meeting would then wait for maintenance.

`test_idle_memory_with_80000_orphans` now passes, unchanged but for its mark. The marked test of what is left is `idle_memory_does_not_grow_with_the_unattached_revocations`, which counts allocations: 81 bytes for each.
Dropping the list while idle was weighed. Every meeting that needs it would then wait for it, which is [bug 299](bug-299-a-meeting-waits-while-orphans-are-listed.md).
