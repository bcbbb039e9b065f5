# Bug 16: a flood and two rosters of version 7 split the verdicts

## How it showed

A thief filled its team's allowance, and gave two groups different rosters of version 7. Each group declined the other's, renewed its agreements with its own friends, and answered from its own roster with no conflict flagged.
With no thief, a device that had declined version 8 answered from 7.

## Cause

Declining a fact ended only the agreements of that moment. A friend that held the same facts renewed them, and a restart forgot that anything had been declined.

## Fix

1. **No answer rests on a place without room** (`ingest/room.rs`). An admin's subtree has no room if the largest fact would not fit with 1/64 to spare. Its teams are then refused, and so is the denial of an unknown key (`no_room`). A disk that is down to its reserve counts so for every team.
   This is worked out from the store, so no restart loses it and no witness can undo it. The search for such subtrees is exact, and halves the range of keys instead of visiting each admin (`store/large_subtrees.rs`).
   A yes for a key's chain needs no room, because no declined fact can undo it.
2. **A declined roster or admin's enrollment is awaited** (`ingest/awaited.rs`, `fact_awaited`), until it comes, is cut off or outdated, or has had room for one period of uptime. Meetings and maintenance both count that time: at first only meetings did, and a device that was restarted after each never gave up (seeds 2014 and 70001046). Only a fact inside the subtree that had no room is awaited.
3. **Revoking a thief makes room.** Cut-off facts count against an admin only beyond one further allowance. The index keeps their cost as one more running total.

## Test

`meetings/no_room/`: the scenes and the random search that showed the bug, and `lasting.rs`, `sponsors.rs` and `awaited.rs`. The simulator's check `Room` demands each refusal and allows no other, with four planted bugs: `answers-without-room`, `denies-without-room`, `answers-on-a-full-disk` and `cut-off-never-forgiven`.

## What it cost

- Refusals begin about 1 MB before a team's 64 MB are used, also on devices that declined nothing. A device with a full disk answers only whether a known key is trusted.
- **A stolen admin can put twice its allowance on a disk**, by revoking its own puppets. That cannot be told from an honest admin who revokes a thief. A stolen device's bound is as it was.
- The index has a new layout (format 14). The first question about a team after a commit searches the large subtrees, and each asks the disk for its free space. Neither was timed.
- The warning still comes at three quarters. So one live stolen team can bring a region that had 188 to 192 of its 256 MB to a refusal with no earlier warning. Revoking it ends that.

### What is left

Each has a test in `scenes.rs` that is expected to fail.

- **A no for want of an enrollment.** A tablet is full on one device only, which denies the tablet's new subkey while another trusts it. This is forced. The device takes a bounded number of bytes below that tablet, so it cannot know which unknown keys are enrolled there. It must deny such a key, or refuse to deny any, and then one stolen tablet stops an answer about every key. The same goes for a cut-off key that is enrolled again in a full team. The device that lacks the fact says no, never yes.
- **A roster that a peer held back is not awaited after a raise.** The device has only the peer's word that there is one, and a liar could say the same. It is behind like any other until it meets a holder.

Not forced, and not done: an admin's allowance of under 150 KB can decline a roster before the refusal begins (point 2 then still applies), and the list of awaited facts lasts only until a restart if the disk cannot write it.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `meetings/allowances.rs`, `what_a_thief_revokes_of_its_own_still_counts` | It pinned that a revoked thief's junk keeps its team full | Twice the allowance for an admin, over twice the rounds and with a higher lower bound; and a new case, once the allowance for a device |
| `thieves/full_disk.rs`, `no_yes_rests_on_a_key_whose_revocation_did_not_fit` | It expected an answer from a roster on a full disk | It expects the yes for the key, and `no_room` for the roster |
| `no_room/search.rs` | It knew the forced case by a reason in the status, which a full tablet no longer causes | By the tablet's warning, with under one largest fact left |
| the simulator's `Allowance` | Its accounts follow point 3 | To the byte, but with small caps on the backlog anything between forgiven and not |
| the simulator's healing | A declined fact's only copy may be lost | It lets one period pass, once, and only if a status says `fact_awaited` |
| `checker/judge`: `freshness.py`, `reasons.py`, `travel.py` | They did not know the two reasons, or point 3 | `may_lack_room` judges each such refusal |

## The independent check
It ran the random search on 400 seeds, and on 200 of a variant with revoked deputies, raises and mixed allowances. No roster's verdict split. Two seeds of the variant ended while an enrollment that no device held was still awaited, as the rule says. These broke:

- **A lost fact was awaited for good** by a device that met only after each morning's boot: it refused on 30 of 30 days. The check and the author found the same cause and the same mend (point 2), and `awaited.rs` now has that scene.
  An earlier boot's uptime could still be taken off the wait (seed 72001311). That is mended too. A second check ran its test, and by reading found no way to count more time than has passed.
  The simulator's healing now has devices do their maintenance after the period that it lets pass. That is fair, since no device can count time in which it is never called before a new boot.
- **A revocation that a tight disk had passed over with its key's enrollment stayed behind** in a meeting that began once there was room, but before maintenance had noticed. The device then said no, and its peer yes (3 of those 600 seeds).
  A meeting now first stores it (`lasting.rs`). A second check found that a restart undid that mend, since only memory knew that one was waiting. The spare itself now says so, which has had no check of its own (`a_revocation_that_was_passed_over_before_a_restart_…` in `thieves/spare_faults.rs`).
  One that a wholly full or failing disk has declined still travels only once maintenance has stored it, and meanwhile the device is no witness for that key.

**Left:** a stolen deputy can fill its team, revoke the puppet that did it, and fill it again. Its own revocation then makes no room. The team, and the denial of unknown keys, stay refused until one raise or a compaction of each device.
Forgiving more does not help while a deputy is forgiven as much as its sponsor. `sponsors.rs` has it as a test that is expected to fail, beside one of the raise.

The replaced tests were wrong, and their successors are as strict. Fifteen faults were planted in the rule, with up to 1,000 seeds each. The simulator caught thirteen, the four planted bugs among them, and the two refitted ones besides.
It does not catch a device that awaits nothing, which `scenes.rs` demands, nor one that leaves out the 1/64, which now has a test.
The history checker accepted `no_room` for any team's admin that had signed anything. It now demands that three quarters of the allowance were signed below it.

A further check read the last mend and found no fault. It ran no attack of its own on it, beyond 3,000 fresh seeds.

## A cost that was measured later

What is forgivable is measured again for each fact that does not fit an admin's allowance. So handing a device a million facts beyond one [took 524 s](../results/cost-of-the-fixes.md#the-two-that-did-not-finish) on a busy machine. Measuring it once in a commit should end that, and has not been tried.
