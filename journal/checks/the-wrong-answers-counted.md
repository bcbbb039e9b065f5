# The wrong answers of `077a285c`, counted

The README of `077a285c` listed 65 known issues that lose data, give a wrong answer or weaken security. This is what became of them.

| outcome | how many | which |
| --- | --- | --- |
| fixed | 27 | 6, 763, 1240, 1720, 2027, 3000, 3100, 3101, 3273, 3383, 3420, 3442, 4100, 4102, 4350, 4480, 5050, 5053, 5320, 5440, 5502, 5504, 5520, 5541; the backups on iOS, open sessions, and the console's code |
| fixed down to a rest that is under a limit | 12 | 78, 81, 85, 371, 496, 1015, 1522, 3384, 4256, 4260, 4300, 5104 |
| moved to the limits unchanged | 13 | 2, 16, 17, 20, 25, 69, 83, 772, 1320, 2353, 2400, 2607, 2652 |
| open by decision | 9 | 13, 146, 481, 4421, 31, 284, 330, 1030, and the members' secret |
| narrowed, and still open | 3 | 3, 735, 771 |
| no bug | 1 | 86 |

Independent checks read each limit's argument. They took 771 off the limits, narrowed 78 and 4256, and found that half of 2652 rests on the rule that the highest version wins, and not on two histories.

**Six further wrong yeses are open.** They are 6903, 6904, 7105 and 7201, which have marked tests, and 6311 and 6907, which come from reading. 7105 is a rest of 3000, and 7201 a rest of 78. No fix bred any of them.

**The fixes bred eight bugs that have files.** 6901, 6902, 6906, 7000 and 7200 are fixed. 6200, 7102 and 7202 are open, and cost airtime or time. The decisions' own entries tell of further faults that tests caught first.

The library grew from 66,940 to 72,497 lines with its unit tests, and from 144 to 154 caps.

**Not measured:** the time until a revocation is in force, and a meeting's cost, against `077a285c`. A commit that is no revocation now has a third sync, and the ballast adds 48 or 96 MiB to a device's disk.

## A second pass

The figures above are those of `200166c0`. Each wrong yes that was open then, and not by decision, has since had a fix or an attempt.

| outcome | which |
| --- | --- |
| fixed | 6311, 6903, 6904, 6907, 7105 |
| fixed down to a rest that is under a limit | 771 |
| narrowed, and still open | 7201 |
| an attempt failed, and is kept as a patch | 3 |
| found by independent checks, and fixed | 8700 and 8701, which are rests of 6903 |

The work on speed began after those attempts, with 3 and 7201 still open. It bred one wrong yes, 8901, which is fixed.
Of the other bugs with files that these changes bred, 7300, 8101 and 8102 are fixed, and 8900 is open. The fix of 7102 also makes an earlier depot report a phone's calls as cut.
The library grew to 76,286 lines with its unit tests.
