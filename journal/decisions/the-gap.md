# The gap: what a device cannot name stops its answers about teams

## The problem

A device listed the rosters that its disk had declined or lost, and said yes wherever that list was silent. But a peer that is told of a full disk holds back everything except revocations, so most of what is missing is never seen.
On real daemons, [a tablet allowed 22 of 24 removed members](../bugs/bug-6000-held-back-removals-are-passed-over.md) after one meeting on a full disk. Bugs 371, 3420, 5520 and 4100 were other ways for the list to be silent.

[The manual](../../docs/behaviour.md#gaps) has the rule, and `ingest/gap.rs` the code.

## The rules that were tried

The first three were prototypes, measured by earlier design work and its review.

| rule | result |
| --- | --- |
| Open at any decline, close at the next complete meeting | It allows 24 of 24, since that witness may not have heard. |
| Open at any decline, close only after a period | It refuses all 24. But a disk that is low for a second in each period answers 0 of 16 questions, one harmless fact stops a depot's neighbours for a day, and a stranger's import opens it. A peer of 077a285c got a new wrong yes. |
| Note who was told, and close at an exhaustive meeting with each | It passes those five scenes. The attacks below broke it. |
| **The same, amended** | It refuses all 24, and passes the five scenes on real daemons, with 16 of 16 answers on the flapping disk. |

## Attacks on the third rule, and what they changed

These came from reading, before anything was built. Each amendment has a test in `meetings/same_facts/no_room/gap.rs` or `library/store/faults/lost_rosters.rs`.

| attack | amendment |
| --- | --- |
| The disk is full to the last byte, so the note is not written, and the app is killed. | A cause that cannot be written is kept in the name of an empty file, which needs no block. That file is [made in advance](../bugs/bug-6904-no-file-for-the-gap.md). |
| A device also says "disk full" when it holds a revocation that it could not store. | That place notes the peer too. |
| A meeting with a partial carrier is never exhaustive, so a depot would nearly always wait a day. | It is enough that all which both keep is agreed, outside full subtrees. |
| One timer for all: a disk that fills daily would wait for a lost carrier for ever. | Each cause adds up its own time with room. |
| The carrier is wiped or damaged before it comes back. | It must be a witness again, and must report no loss. |
| Two full disks each wait for the other, and each reports a gap. | "Held back" and "lost" are told apart on the wire, and only the second blocks. |
| The carrier is revoked. | That closes nothing: the removals that it carried are still missing. |
| A peer of 077a285c ignores an empty chain if it knows any admin of the whole network. | The entry names a weak key, which nobody can enroll or revoke. The old program then refuses about every team, with no new message. |
| "Catch nobody up" makes a new device refuse even about keys. | It catches up, and passes the warning on. |
| If that inherited gap stopped its own answers, a thief could silence a briefed device by claiming one. | It stops none. It only makes the device no witness, which it was not before either. |
| An import overflows the list, or has a chain of admins. | The chain is followed. An overflow opens a cause, which the same import closes. |
| An operator ends the alarm, and closes a gap unawares. | Under the alarm, the declaration ends only the alarm. |

An independent check then attacked the amended rule, also by reading, and let it stand. Its questions and their answers:

- **Can a thief open one on a disk with room?** An allowance, a lack of memory and a peer's word do not. A batch that would eat into the reserve does, but that disk has no room for it. On a full disk a thief can cost one period after room is made.
- **Can a clock close it?** Only the uptime counts, with sleep, and across a boot the least that can have passed. A shorter `stale_after` shortens the wait, as it shortens every other.
- **A cut between the decline and the acknowledgement?** A meeting that ends takes its workers' results first, which notes the peer. After a kill at that point nobody was told to hold back, as in any meeting that is cut.
- **A carrier that keeps fewer scopes when it returns** has dropped what it held back, as one that was wiped has.

## What it costs

The simulator ran the same seeds on 077a285c and with the gap alone. Their stories part at the first write of the gap's file, so the totals differ for other reasons too. Most of its refusals are those of devices that have just started or lost their past.

| seeds | disks filled | answers, before and after | all refusals, before and after | `facts_missed` with a peer, and without | `fact_awaited`, before and after | periods waited at the end, before and after |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 199 | 100 | 256,727 and 263,184 | 630,507 and 637,602 | 192 and 280 | 450 and 460 | 13 and 22 |
| 0 to 299, `--wide-damage` | 153 | 346,243 and 354,456 | 934,527 and 945,119 | 223 and 412 | 675 and 679 | 19 and 33 |
| 0 to 299, `--at-home` | 754 | 495,569 and 500,456 | 1,281,578 and 1,286,610 | 394 and 660 | 3,583 and 2,806 | 44 and 54 |

So the new reason refuses 0.18 to 0.21 questions for each 100 that are answered. The neighbours' refusals are not told apart from other `not_agreed`, which changed by under 3%. These runs came before the first wrong guess below was mended.
Refusals as `no_room` for the disk rose from 2,388 to 5,228 in the first row, and did not change in the third. Three seeds account for the rise. The two that were read have disks that fail or stay full while questions are asked, and it was not traced further.
The larger cost is time: 109 of the 800 runs had to wait a period once their faults had ended, where 76 did before.

On the wire it costs about 50 bytes in each meeting while a gap is open. The file is written once for each peer that is told, and 64 times a period while the time runs.

## The judges

Both of the simulator's judges demand the refusal, and an answer once the carrier is back or a period has passed. `planted.toml` has one bug for each of the three. The history checker demands the same of real daemons.

## What is left

- **A carrier that has forgotten.** If it was wiped and has caught up again, or was restored whole, it cannot know what it held back. Its meeting closes the gap, which is limit C on that carrier. The rosters that the device has seen are still awaited by name.
- **A disk that takes not even a rename, and a kill before it works again.** Its bytes are then those of a device that has met nobody, which is limit A. A disk that only makes no new file [is covered](../bugs/bug-6904-no-file-for-the-gap.md).
- **What an app never hands in.** [`add`](../bugs/bug-6907-two-cases-that-the-gap-misses.md) and [`import`](../bugs/bug-6900-a-failed-import-passes-over-removals.md) read on after a disk's error. An app that divides its input itself must do the same, since the device is given nothing that shows whether more was to come.
- **After one period** the device answers as its witnesses do, which is limit A.
- **A wipe opens no gap,** although it loses more than any damage. It is limit C, and a day without answers after every wipe was judged too dear. An independent check did not uphold limit C while the second folder shows the loss: see [bug 6903](../bugs/bug-6903-a-restored-store-forgets-removals.md), which [the names of rosters](roster-names.md) have since fixed.

## Wrong guesses

- The first test for unnamed damage asked the manifest which parts of the log should be there. A store that had lost only its manifest then waited a day, in 5 of 300 seeds with partial devices. It now goes by the log's files.
- At first a disk that was full to the last byte left just one empty file, which named no peer. A restart then cost a whole period, even after that peer had come back. `test_disk_was_full.py` found that on real processes, so the file's name now has the cause.
- An overflowing list used to let one entry stand for all of its signer's teams. The gap covers that case, so the rule is deleted. It had caused three of the failures of [bug 5403](../bugs/bug-5403-refusals-that-the-judges-cannot-explain.md).
