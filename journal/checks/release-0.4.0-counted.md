# The last fixes before release 0.4.0, counted

This follows [the count of the older bugs](older-bugs-counted.md). It counts the bug files by their status lines, against `cc75889c`.

| | bugs |
| --- | --- |
| Filed, from 13000 to 13420 | 49 |
| Fixed in the product or its documents | 27 |
| Mistakes of a checker that were mended | 13000, 13001, 13003 and 13317 |
| Mistakes of the simulator that were traced, and not mended | 9: 13401 to 13407, 13409 and 13410 |
| Filed and open | 9: the wrong yeses 13309 and 13400, and 13303, 13313, 13316, 13318, 13355, 13408 and 13411 |
| Earlier ones closed | The wrong yes 12906, and 12911. The suspected loss 12913, which was no loss. 9902, 10901 and 12912, which were the simulator's |
| Narrowed | 12672 |
| Attempted in vain | 12400, 12451 and 12600 |
| Not attempted | 54, 145, 443, 522, 3320, 6504, 11911, 12671, 12904, 12905 and 12921, and the new 13303, 13313, 13316, 13400 and 13408 |
| Open in the whole project | 124, of which 22 are a wrong yes, 5 another wrong answer and one a loss, and 5 need old data |

The new wrong yeses that were fixed are 13050, 13305, 13306, 13308, 13315, 13350 and 13420. The open ones are 3, 13, 772, 1015, 1320, 1522, 2353, 3384, 4260, 5104, 7201, 9900, 11110, 11600, 12400, 12450, 12451, 12600, 12802, 12852, 13309 and 13400. The loss is 81.

## Bred by fixes

| | bugs, all fixed |
| --- | --- |
| by these fixes | 13307, 13308 and 13315, of which the last two were wrong yeses. 13314. Half of 13317. One fix also widened 13420 |
| by the earlier fixes since 0.3.0 | 13150, 13201 and 13310 |

Whether a fix bred the hang 13412 is not known. The three that the wait for lost rosters bred came one from another, so that list deserves a simpler design. Bug 12672 still lets one stolen key stop answers outside its subtree after an early cut, if the device lacks her enrollment.

## What was checked

- Three independent checks tried `cc75889c`: the core against every promise, the clients with TLS on real connections, and the operator's tools with guardians and several roots. They found bugs 13300 to 13303, 13305, 13306, 13310 and 13311, and their leads gave 13312, 13313 and 13350 to 13356.
- Three more tried the changes, and found 13307, 13308, 13314, 13315 and 13420. The fix of 13315 was only read, and that of 13412 was not checked by anyone else.
- [The check of the promises](check-of-release-0.4.0.md) and [the timing](../results/against-0.3.0.md) ran `c467e5f7`, and [most fresh seeds](seeds-before-0.4.0.md) ran `551d4e9c`. The fixes of 13307, 13308, 13314 and 13420 came between the two, and those of 13315 and 13412 after both.
- With the mended checker, on `a350ea20`, `ballast` and `full` each passed once. `plain` failed by [bug 13318](../bugs/bug-13318-caught-up-by-a-meeting-that-a-disk-fault-ended.md). `phones_previous` failed again. Two devices needed an operator, and the judge rejected three refusals as `facts_missed` on a device that had been wiped and then had a bit flipped in `acknowledged`. Those look rightful, and were not traced further.
- [The real run](repeating-the-real-run.md) passed 120 times in a row, before the fixes were merged. In all it failed 4 times in 356, each time in a new way, so it can still fail the suite by chance.

These open bugs have no marked test: 13316, 13318, 13408 and 13411.
