# Bug 12550: short meetings bring next to nothing of a few hundred new teams

Status: fixed.

**Found by** an independent check of release 0.3.0 at its limits, on real daemons. A device lacked 400 new teams of 16. In its first eight meetings of 3 s on the weak link, it stored 4% of the facts that were sent.

**Cause.** The 400 rosters are a small difference, and the search finds them long before their 6,800 members. Each was packed with prefixes of its members, which the receiver could not resolve. The sender learnt nothing from that, and the link was gone before the second attempts.

**Fix.** Once a roster's first attempt has failed, and until the two sides have settled all members, a roster of up to 64 members spells those that it adds. The wire is unchanged, so a receiver of 0.3.0 gains too.

The table has the meetings until all had crossed, in virtual time, and the share that the first four stored.

| new teams, link | before | after |
| --- | --- | --- |
| 400, weak, 3 s | 35; 8% | 24; 73% |
| 100, weak, 3 s | 7; 81% | 6; 89% |
| 1,000, standard, 3 s | 17; 18% | 13; 86% |
| 300, standard, 1 s | 16; 33% | 14; 86% |
| 100, poor, 6 s | 17; 37% | 15; 73% |

**Weighed and not built.**

- Holding rosters back until the members are settled costs fewer bytes. But a flood keeps the members unsettled, and removals would wait behind it.
- Doubting only the members that were enrolled after those of the failed roster gains nothing against a thief, who can list old keys.
- Spelling any roster would stop one of 800 members that the receiver holds, as [bug 522](bug-522-rosters-that-list-a-cut-off-key.md) shows. So new teams of more than 64 still cross only at the second attempt.

**Cost.** After such a failure, 28 more bytes for each member that a roster adds, and at most 1.8 KB for a roster. A thief can cause the failure.

**Test.** `short_meetings_keep_most_of_what_they_send`.
