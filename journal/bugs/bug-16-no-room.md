# Bug 16: a flood and two rosters of version 7 split the verdicts

Status: open (wrong answer). **A subkey of a stolen tablet that has filled its allowance.** One device can deny such a subkey while another trusts it, where the first should refuse. Revoking the tablet ends the difference.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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
   That figure is halved for each admin above with the same kind of allowance. A deputy used to be forgiven as much as its team, so one that filled the team, revoked the puppet that did it and filled it again left no room after its own revocation.
4. **No key is denied whose enrollment a full subtree has declined.** Those enrollments are awaited too, in 64 places of their own, and a no for that key is refused as `fact_awaited`: also for a cut-off or unlisted key, but not for a revoked one. No other answer changes.
5. **A peer holds back no roster and no admin's enrollment, up to eight in a meeting** (since [bug 105](bug-105-a-thief-uses-up-the-samples.md) for each subtree, in `samples.rs`). The full device then stores it, or awaits it on its own evidence. Rosters go highest first.
   Awaiting on the peer's word was rejected: a liar could prolong any refusal, and after a raise a device would wait for peers that have nothing it lacks, which `search.rs` forbids.
6. **What is cut off is measured once in a commit**, and again only if a revocation in that commit cuts more off. It was measured for each fact that did not fit, so a million facts beyond an allowance [took 524 s](../results/cost-of-the-fixes.md#the-two-that-did-not-finish).

## Test

`meetings/same_facts/no_room/`: the scenes and the random search that showed the bug, and `lasting.rs`, `sponsors.rs` and `awaited.rs`. The simulator's check `Room` demands each refusal and allows no other, with four planted bugs: `answers-without-room`, `denies-without-room`, `answers-on-a-full-disk` and `cut-off-never-forgiven`.
For the halving, `…filled_its_team_twice…` in `sponsors.rs`; for point 4, `denials.rs` and `…full_on_one_device_only…`; for point 5, `a_roster_is_not_held_back…` and the test after it; and for point 6, `measuring.rs`, in which 1,400 facts beyond an allowance took 50,361 reads, against 1,342 within one. Each was seen to fail without its fix. With the fixes, 3,000 fresh seeds of the simulator pass.

## What it cost

- Refusals begin about 1 MB before a team's 64 MB are used, also on devices that declined nothing. A device with a full disk answers only whether a known key is trusted.
- **A stolen admin can put twice its allowance on a disk**, by revoking its own puppets. That cannot be told from an honest admin who revokes a thief. A stolen device's bound is as it was.
- The index has a new layout (format 14). The first question about a team after a commit searches the large subtrees, and each asks the disk for its free space. Neither was timed.
- The warning still comes at three quarters. So one live stolen team can bring a region that had 188 to 192 of its 256 MB to a refusal with no earlier warning. Revoking it ends that.
- A stolen tablet whose subkeys were declined leaves the status partly stale until it is revoked. Each meeting beside a full subtree can send up to 64 KiB of rosters in vain, and each that is declined ends the older agreements there.
- An honest deputy is forgiven half an allowance, not a whole one. The million facts were not timed again.

### What is left

- **A no for a subkey beyond the list** (`…more_subkeys_than_the_list_holds…` in `denials.rs`, which is expected to fail). This is forced. The device keeps a bounded number of bytes about a tablet, which can enroll any number of keys, so two sets of them must leave it in one state. For a key in one set only, it must deny both or refuse both.
  If it never denies wrongly, a tablet can so make it refuse about almost any unknown key, which `a_stolen_tablet_stops_no_answer_outside…` forbids. The device that lacks the fact says no, never yes.
  A peer that knows the tablet to be full holds back all but eight of its subkeys, with the same result. Before [bug 105](bug-105-a-thief-uses-up-the-samples.md) it held back all, and the random search ended in such a no in 2 of 150 seeds (15 and 83), which were not traced.
- **A roster is not awaited after a raise if none of its signer's was declined** among [as many as a peer sends](#the-ninth-roster), or if the meeting never found its signer's enrollment. The device is behind, as after a cut meeting, until it meets a holder.

Not forced, and not done: an admin's allowance of under 150 KB can decline a roster before the refusal begins (point 2 then still applies), and the list of awaited facts lasts only until a restart if the disk cannot write it.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `meetings/bounded_floods/allowances.rs`, `what_a_thief_revokes_of_its_own_still_counts` | It pinned that a revoked thief's junk keeps its team full | Twice the allowance for an admin, over twice the rounds and with a higher lower bound; and a new case, once the allowance for a device |
| `thieves/never_forgotten/full_disk.rs`, `no_yes_rests_on_a_key_whose_revocation_did_not_fit` | It expected an answer from a roster on a full disk | It expects the yes for the key, and `no_room` for the roster |
| `no_room/search.rs` | It knew the forced case by a reason in the status, which a full tablet no longer causes | By the tablet's warning, with under one largest fact left |
| the simulator's `Allowance` | Its accounts follow point 3 | To the byte, but with small caps on the backlog anything between forgiven and not |
| the simulator's healing | A declined fact's only copy may be lost | It lets one period pass, once, and only if a status says `fact_awaited` |
| `checker/judge`: `freshness.py`, `reasons.py`, `travel.py` | They did not know the two reasons, or point 3 | `may_lack_room` judges each such refusal |
| `scenes.rs`, `a_roster_that_was_held_back_is_awaited_after_a_raise` | It demanded a refusal, but its roster is small enough to fit once it is sent | `a_roster_is_not_held_back…`: version 8 for that roster, the refusal for one that does not fit, and version 7 only if there is none |
| the simulator's `Allowance` and `Room` | They follow the halving, and point 4 | To the byte. `fact_awaited` is allowed for a key only in place of a no, and only if a live enrollment of it by that signer may have been declined |
| `checker/judge/reasons.py` | It allowed `fact_awaited` to `trusted` for any unknown key, and for no other | Also for a key that can still be trusted, and of which the device lacks an enrollment by that signer |

## The independent check
It ran the random search on 400 seeds, and on 200 of a variant with revoked deputies, raises and mixed allowances. No roster's verdict split. Two seeds of the variant ended while an enrollment that no device held was still awaited, as the rule says. These broke:

- **A lost fact was awaited for good** by a device that met only after each morning's boot: it refused on 30 of 30 days. The check and the author found the same cause and the same mend (point 2), and `awaited.rs` now has that scene.
  An earlier boot's uptime could still be taken off the wait (seed 72001311). That is mended too. A second check ran its test, and by reading found no way to count more time than has passed.
  The simulator's healing now has devices do their maintenance after the period that it lets pass. That is fair, since no device can count time in which it is never called before a new boot.
- **A revocation that a tight disk had passed over with its key's enrollment stayed behind** in a meeting that began once there was room, but before maintenance had noticed. The device then said no, and its peer yes (3 of those 600 seeds).
  A meeting now first stores it (`lasting.rs`). A second check found that a restart undid that mend, since only memory knew that one was waiting. The spare itself now says so, which has had no check of its own (`a_revocation_that_was_passed_over_before_a_restart_…` in `thieves/spare_faults.rs`).
  One that a wholly full or failing disk has declined still travels only once maintenance has stored it, and meanwhile the device is no witness for that key.

It also found the deputy that fills its team twice (point 3). The halving, points 4 to 6 and the last three replaced tests came after these checks.

The replaced tests were wrong, and their successors are as strict. Fifteen faults were planted in the rule, with up to 1,000 seeds each. The simulator caught thirteen, the four planted bugs among them, and the two refitted ones besides.
It does not catch a device that awaits nothing, which `scenes.rs` demands, nor one that leaves out the 1/64, which now has a test.
The history checker accepted `no_room` for any team's admin that had signed anything. It now demands that three quarters of the allowance were signed below it.

A further check read the last mend and found no fault. It ran no attack of its own on it, beyond 3,000 fresh seeds.

### Of the halving, and points 4 to 6

Points 4 and 5 broke on real daemons: [bug 105](bug-105-a-thief-uses-up-the-samples.md). A sponsor that is promoted in the middle of a commit leaves its deputy the same room as in single commits (`a_promotion_counts_at_once_…`).
The halving and points 4 to 6 were each taken out in turn, and their tests failed.
The argument for the no beyond the list holds, but it forces only some bound, and neither 64 nor eight. The list of awaited facts was still one file, which is [bug 180](bug-180-the-awaited-list-was-one-file.md).

The simulator's `Allowance` and `Room` were read, and are as strict. `reasons.py` was too wide: it let a device refuse as `fact_awaited` about a key that was trusted throughout. It no longer does (`test_only_a_no_may_wait_…`).

## The ninth roster

An admin signed rosters for 40 teams while its subtree was full. A peer sent 16, and after a raise the device answered for the other teams from their older rosters.
Now, once a subtree has declined as many rosters and admins as a peer sends (eight, or so many bytes that the largest would not follow), each of them stops the answers about **all its signer's teams** until it has come, is cut off or is given up. Signers take turns in what a peer sends, so each of the first eight has one.
To stop all the teams of the full subtree would close more. But one stolen admin could then keep a whole region refusing after its raise.

`no_team_is_answered_from_an_older_roster_…` in `held_back.rs` fails without it. The simulator's `Room` allows the refusal only for such a signer and its teams. An independent check read the rule and `may_await_held_back`, and found that they agree, and that a thief stops only teams for which it could sign. It ran no attack on this but fresh seeds.
The cost: if one of those rosters is lost, its signer's other teams also refuse for a period. The list's file has a new layout, which no release had.

### Why the no for a subkey stays

Three demands cannot all hold: a tablet adds a bounded number of bytes (promise 8); one thief stops no answer outside its subtree, so a stranger's key is still denied beside a full tablet; and two devices that have met never differ.
Let a device keep b bits about a full tablet, and be shown n new subkeys. To deny none of them, and yet all but a share e of the strangers, takes about n log2(1/e) bits, whatever the filter. The thief chooses n. A filter would only move the bound, and would not help with the subkeys that a peer holds back.
So either some such subkey is denied, or a tablet can have nearly every unknown key refused. The first was kept: it lets nobody in, and touches only the keys of a tablet that is beyond its allowance. `nor_is_one_of_more_subkeys_…` itself demands both the refusal and the stranger's denial.
An independent check agrees with this argument, by reading. It forces some bound, and not one as low as eight.

**Refusing instead was built and rejected** (`bug-16-refuse-unknown-keys.patch`). It refuses every unknown key while any device's subtree is full. One stolen tablet with 8 MB of junk then stops that answer on every device that its junk reaches, until it is revoked. `a_stolen_tablet_stops_no_answer_outside_…` fails with it, and so do four tests of `denials.rs`, the marked one among them.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## A question that carries the enrollment

A later reading proposed that the question carry the subkey's enrollment, and be refused if its sponsor is full. A signed request does that already, and nobody had tested it. `a_request_that_carries_a_declined_enrollment_is_refused_although_the_list_is_full` takes a subkey that the device denies, and gets a refusal for its request. It passes with no change, since a declined enrollment ends the agreements on that subtree.

So the wrong no is left for questions that have only a key: `check`, sshd and TLS. Those have no enrollment to carry, and the argument and the patch above apply to them.
