# Bug 13201: a cold start waits for the version before each roster

Status: fixed.

**Found by** [timing the later fixes against release 0.3.0](../results/against-0.3.0.md#the-later-fixes). A cold start and its first meeting took 616 to 680 ms, against 519 to 618, and read 1.3 MiB more.

**Cause.** The fix of bug 11905 (`66a7a329`) bred it. A start now compares each roster that it replays with the versions beside it. It made those scattered reads one after another.

**Fix.** The threads that read the tail ahead make those reads too, so the replay finds the pages cached.

| 3 million facts; the range of six runs, each the mean of 7 starts | no comparison at a start | with it | with it, read ahead |
| --- | --- | --- | --- |
| cold, ms until ready | 144 to 151 | 202 to 221 | 155 to 176 |
| cold, ms until a meeting with nothing to swap has ended | 230 to 244 | 284 to 311 | 242 to 268 |
| cold, MiB read until ready | 8.6 to 8.7 | 11.1 to 11.3 | 11.2 to 11.4 |
| cold, CPU ms until ready | 96 to 105 | 129 to 138 | 124 to 139 |
| warm, ms until ready | 32 to 37 | 35 to 40 | 38 to 39 |
| warm, CPU ms until ready | 37 to 42 | 40 to 45 | 47 to 50 |

The three builds differed in nothing else, and took turns on the same store, on an idle machine. So reading ahead wins back about 45 of the 65 ms. The further bytes stay.

**Test.** `the_versions_before_the_rosters_of_a_tail_are_read_ahead` in `library/store/unflushed.rs`. It counts that those reads are made ahead, and cannot show the time that this saves.

**Cost.** A warm start takes about 5 ms more of processor time, on other threads. No answer changes.
