# An independent check of the home's label

The fixes of bugs 3460, 992, 1800, 1522, 1720 and 3302 were run on real programs, and all but 1800's own case also on `2d3048cc`. A preloaded library failed writes and syncs. Each holds in its own case. That of 3303 was only read.

They bred [4440](../bugs/bug-4440-names-that-no-label-asks-for.md) and [4441](../bugs/bug-4441-a-record-added-again-hides-a-loss.md), which are fixed, and [4442](../bugs/bug-4442-a-backup-from-before-a-move.md). No yes came of a home that went to release 0.2.0 and back, or of 70 random runs with kills, failed syncs and harmed files.

| changed test or judge | verdict |
| --- | --- |
| a lost seal counts as a boot ([4000](../bugs/bug-4000-a-lost-seal-and-a-kill.md)) | Only an excuse, and undone |
| `writes_that_both_disks_lose_bring_no_key_back` also with 60 | Stricter |
| the renamed device's test mounts the folder when told to | As strict. The old one demanded a no from a device with no copy in reach, and a start without the folder still fails |

The verdicts on the arguments of bugs 496, 991 and 1522 are in their files.

Two leads, by reading. A home of under 32 KiB, which only the simulator's caps give, may give back more than its zeros; our test did not get it to give any back. And a start that awaits one file may count a record twice, if the other is old, and raise the alarm for nothing.
