# The cost of one commit

## The problem

Each commit with a roster was followed by a flush of the index: a table, its card file and the manifest, with five syncs. A meeting of 300 facts wrote 900 KiB for 48 KB. The flush was there so that a repair could name a roster that damage had taken ([bug 371](../bugs/bug-371-an-answer-before-the-remnants.md)).
A commit's callers also waited for three rounds of syncs, since the second folder's head came last ([bug 85](../bugs/bug-85-an-old-head-hid-a-loss.md)).

## What changed

1. **No flush for a roster,** and none at a stop. [The second folder names it](roster-names.md), in a file that the commit syncs anyway. Damage behind the last table opens the gap only if those names do not reach the acknowledged end of the log. The lost ones are awaited right after the repair, so an admin who signs before she has caught up skips her lost version, as before.
2. **The second folder's head is synced beside the store's.** It may be durable first: the log is durable by then, and a start keeps whole commits beyond the head. If the store's head fails, the second is taken back, or a start would see a loss.

## What each change gains by itself

Two real daemons with 300,000 facts, in optimised builds with debug assertions, on ext4. The builds took turns for 11 meetings each, and these are medians for both sides together. The machine's load was about 150, so times are inflated. The number of commits in a meeting was not changed here, and it varies: that is the difference between 86 and 91.

| CPU ms; syncs; KiB written | before | no flush | and the heads side by side | and no seals for subkeys (rejected) |
| --- | --- | --- | --- | --- |
| 30 facts, loopback | 18.1; 12; 53 | 15.3; 7; 10 | 14.9; 7; 10 | 14.1; 4; 10 |
| 30 facts, standard link | 28.6; 25; 144 | 21.9; 10; 10 | 22.7; 10; 10 | 19.9; 7; 10 |
| 150 each way, standard link | 165; 172; 937 | 118; 86; 82 | 121; 91; 82 | 110; 56; 79 |

The second change saves no sync, and costs a thread. It saves a round. With 10 ms for a flush, these are the milliseconds until a caller of the API is told, as medians of 30 calls in each of three runs:

| | before | no flush | and the heads side by side |
| --- | --- | --- | --- |
| 2 facts | 34, 36, 36 | 35, 37, 38 | 29, 28, 30 |
| 30 facts, most with a revocation | 63, 64, 64 | 65, 64, 63 | 53, 60, 55 |

The fastest call of 2 facts fell from 32 ms to 22, which is one flush. The slowest calls took 55 to 585 ms, with no pattern among the builds.

Writing the names cost 3% of the CPU of the largest meeting in one run (152 and 157 ms), and nothing that showed in the others.

## What it costs

- **A start replays more.** It verifies the facts behind the last table, which are up to 1,024. With about 950 there, a start took 37 to 43 ms of CPU, against 10 to 12. The average tail is half as long, so one meeting of 300 facts pays for about three starts.
- **A device without a second folder** has a longer stretch of log in which damage opens the gap for every team, where the index would have named one.
- **A slow second disk** now delays the moment at which a commit is visible. Before, it delayed only the callers. Revocations alone are still in force after the first round.

## The target is missed by one sync

The target was 6 syncs for a commit with a revocation among other facts. It has 7, and one with no revocation has 3.

| idea | verdict |
| --- | --- |
| One round | Unsound. A head that is durable before the log makes a power cut look like damage. |
| Leave the store's own head unsynced | It is bug 85 in a mirror: a power cut, an old second folder and a cut log would show no loss. |
| Let the second copy's checkpoint stand in for the second head: 6 syncs | Written, but never compiled or run. It saves no round. A power cut could then take names, so a start would need a further rule, with exceptions for compactions and for checkpoints that name no log. An independent check rejected it as a special case. |
| Renew no seal if only subkeys are revoked: 4 syncs, no new file | Built and measured above, and [kept as a patch](../rejected/no-seals-for-subkeys.patch). It saves 5 to 12% of the CPU. But a backup that was taken while the process ran, and is written in place over both folders, would go unnoticed although it lacks a revocation. That widens limit C. |
| Keep the second seal's bytes in its name | Not built. They can hold eight keys, which is more than a name has room for. |
| Keep them beside the second head | Not built. They must be durable before the seal's rename, which is a round before that head is synced. |

## What is left in a commit

A profile of 400 commits of 20 facts, after the first change:

| | share of the CPU |
| --- | --- |
| syncs, in the kernel | 5.5% |
| starting and ending threads | about 3%, without the profiler's own share |
| checks that the files are in place | 2% |
| opening, writing and cutting files | 3% |

The rest is mostly signatures, the index's searches and the allocator. So making a commit durable takes about 1 ms of its 7.7, and a meeting with one commit on each side has little left to gain here. Threads that outlast a call could save 0.2 ms, and the library keeps none.

## Tests

`a_loss_that_no_index_names_stops_every_team_for_a_period_after_catching_up` pinned the gap for a roster that only the log had. The second folder now names that roster, so the test also removes that file, and asserts the same. `a_roster_needs_no_flush_and_its_loss_stops_only_its_team` has the case with the file. `one_loss_leaves_no_doubt_once_there_is_room` pinned the same gap after a lost log. It now demands no doubt in that case, and the gap if the names are lost too.
`power_cuts.rs` cuts both folders at every pair of changes, as before. It has two new tests for a second head that is ahead of the store's.
