# Two rounds of syncs, shared by all who wait

## The problem

A phone's flash takes about 10 ms for a sync. A trace of the system calls showed what a commit paid:

| the commit has | syncs | rounds in series | now |
| --- | --- | --- | --- |
| no revocation | 2 | 2 | the same |
| revocations and other facts, as nearly every meeting's has | 8, and 1 later | 7 | 6 in 2 rounds |
| only revocations | 6, and 3 later | 1 until in force, 3 until an app hears of it | 8 in 2 rounds. In force, and heard of, after 1 |

Most of that was under the commit lock, so 200 carriers paid it one after another.

## What each change gained

Each figure is one run, on 4 cores of a machine with a load of about 50, so times are inflated and counts are not. Other work on meetings landed between the rows.

Two devices with 3 million facts on the standard link, with 10 ms for a sync. Each meeting has a revocation and 150 facts.

| after | meetings | until an app hears of the revocation, median; slowest | a sync, in times its floor, median |
| --- | --- | --- | --- |
| release 0.1.0, measured earlier | 30 | 104 ms | 1.78 |
| two rounds, and group commit | 6 | 77; 79 ms | 1.41 |
| the log beside the home | 6 | 54; 56 ms | 1.43 |
| the same on the lab's flash, which does one flush at a time | 30 | 59; 72 ms | 1.44 |
| a barrier before each round, on that flash | 30 | **48; 64 ms** | **1.33** |

- **A meeting of 300 facts** made 49 syncs, and 30 with the two rounds alone. Its CPU fell from 95 to 84 ms. That is about what had been lost since 0.1.0, probably because each commit wrote both files of the home, looked up whom to charge, and woke a draining that started threads even with nothing to write. We did not separate those three.
- **A commit of 300 revocations** takes 0.20 ms of CPU for each, by a profile of `revoked-300`, where 0.1.0 took 0.68 ms in all. Making them durable is 0.04 ms of that, and most of the rest is marking the index.
- **200 carriers at one depot** cost it 440 to 480 syncs, against 1,575. The slowest took 26 to 38 round trips, against 55, and the target of 8 was not shown: the carriers shared the depot's cores, and used over twice its CPU.
  Commits are now 7% of the depot's CPU. Over half goes on handing each caller the others' revocations, with the same lookups in every meeting (`reply_to_announcement` 27%, late facts 27%).

### What still misses

By `scripts/speed`, with all devices and the lab on those same 4 busy cores. All but the first row had 100,000 facts.

| | measured | target |
| --- | --- | --- |
| syncs for a meeting of 300 facts | 12, which is two commits' worth | 6 |
| `meetings` on flash: a revocation in round trips, median; slowest 1% | 1.20; 1.65 | 1.1 |
| the same: a sync, in times its floor | 1.51 | 1.4 |
| a revocation during a merge | 1.79; 3.58 | 1.5 |
| during a backlog | 1.04; 3.45 | 1.5 |
| a depot's core | 18 meetings a second, at 23 ms of CPU each | 100 |

None of these was profiled, so the load's part in them is unknown. A week's backlog on flash was not measured.

## Group commit

A transaction that has been staged joins a group and gives up the lock (`store/group_commit.rs`). The next begins on that group's view. The first caller of a group to find the disk free writes for all.

| option | verdict |
| --- | --- |
| one thread that commits for all meetings | Not built. The library keeps no such thread, and staging would wait during each sync |
| hand the open transaction on, and let the last caller sync under the lock | Not built. Nothing is staged during a sync, and a revocation cannot be kept apart from a backlog behind it |
| put unfinished commits in the log's tail | Not built. A failure would have to take bytes from under a transaction that is reading them |
| **leave them among the view's staged records** | Chosen. The caches already keep nothing that is staged, so a failure only drops views |

- **Only a peer's facts are grouped.** Other writers draw conclusions under the lock that must hold for good. They wait for the groups and then hold the lock, as before.
- **Nothing is grouped in the disk's reserve.** A thief's commit is declined there, and would take honest ones along.
- A group that fails takes along those behind it. Their revocations go to the home, like those of any failed commit.
- A transaction with nothing new still waits for the group that it has seen, or it would acknowledge what is not durable.
- A revocation does not overtake a group that is being written, since its position in the log follows that group's. It waits two rounds for it at most.
- The simulator has one thread, so its groups have one member each. `tests/library/store/group_commit.rs` holds a sync up to make larger ones, and has eight threads commit while the disk fails.

## Each sync that was dropped or moved

| sync | what became of it | why nothing is lost |
| --- | --- | --- |
| the name of the store's seal | beside the log's | The rename still comes before the write, so a kill leaves what it did. A power cut in that round can leave the commit with the old seal. It was not acknowledged, and the start that finds it renews the seals before it shows it |
| the bytes of the store's seal | dropped, unless it names sources or the second seal cannot be written | A power cut may leave it blank, which counts as a boot, as the cut does anyway. Its name is durable, so an old seal written into it does not fit. A copy made after the cut shows by the second seal, which is never blank. A cut could leave it blank before too |
| the second seal | its bytes in the first round, its name in the second | The order is as before: bytes, the first old seal spoilt, rename, name, the second old seal spoilt, acknowledgement |
| the home's two, after a commit with other facts | dropped | The second copy gets the revocations instead, and before they are visible. That is the state in which the home's draining left them. If the copy is busy or damaged, the home takes them, [also before they are visible](../bugs/bug-1220-seen-while-only-the-log-has-it.md) |
| the second copy | beside the head's | The log is durable by then, and a start keeps whole commits beyond the head, so the checkpoint is not ahead of the log. If the head fails, the batch is cut off again |
| the log's, for revocations alone | moved forward, beside the home's | They are in force on the strength of the home, as before. If the log is busy, fails or would need the reserve, they wait in its tail |

`tests/library/store/power_cuts.rs` cuts both folders at every pair of changes. After each cut it restarts, wipes either folder, writes a backup over either, or copies both.

## What we kept, although it costs

- **The head after the log.** In one round, a cut could leave the head ahead, which looks like damage. Unsynced, a cut and one flipped bit would lose acknowledged facts in silence.
- **The seals' three syncs.** Without them a commit would make 3, not 6. But after a power cut that loses the renames, a backup written over both folders would pass for a boot. That lies within limit C, yet today's device notices it.
- **Renewing only the second seal** misses a restored store whose second folder is gone. **A counter in the seal's name** needs no sync of its bytes, but is another format, and saves no round.

## Wrong guesses

- We took the home's one round for the time until a revocation counts. An app learns of it with a cursor, and a cursor into the tail had the log and the head written first: 77 ms, not 55.
- We took a round for one flush. On busy cores its threads began 1 to 4 ms apart, and the late ones waited for the next flush. In a test of five threads on a loaded machine, 136 of 150 rounds were split so, 6 with a barrier, and 23 with spinning. Beside four busy threads of the same priority it was 119, 57 and 144.
- We took the home's draining after each commit for pure cost. It had hidden a lost wake-up: of two callers of `needs_maintenance` at once, one could find a part locked by the other, and hear no. A daemon then said `maintaining`, and did nothing, until its next commit or meeting. Those callers now take turns.

## Tests

No existing test was restated, renamed or removed. One found a real fault in the first version: the seals' lock was held between the rounds, where listeners are called, so a listener that added a revocation hung.
