# A judge that knows only the contract

## The problem
The simulator's checks had grown with the design. They read every message, knew the files and the caps, and had 21 excuses. So each redesign began by teaching them the new design, and a wrong design could be taught as easily.
On the home's prototype they failed 210 seeds of 1,000, and 208 of those only because they knew the old rules.

## What was built
`crates/meetsync-sim/src/contract/` is told what goes into a device and what comes out, and has one check for each line of [the contract](../../docs/promises.md). [The testing page](../../docs/testing.md#the-judge-of-the-contract) lists them.
It was written in one go, and failed 2 of its first 400 seeds. One was a real fault that the old judge had no check for: a kill left a device that had lost nothing saying that it had not caught up. [Bug 871](../bugs/bug-871-a-kill-costs-a-catching-up.md) is another of that kind.

| choice | why, and what was rejected |
| --- | --- |
| It shares the old judge's reading of a device's facts. | A second reading would find damage earlier than the device does, and change every seed's story. That reading takes quiet revocations from the store's internals, since no listing has them. |
| Limit C goes by disks that were harmed. | Looking for a revocation's bytes on the disks would be exact, and would excuse a device that keeps only one copy. |
| A flood is 50 facts, and a meeting ends within an hour. | The judge needs some figure for "beyond some bound". These are its own, and no device's. |
| Limit E covers any subtree of a device with small allowances. | To say which one is full takes the accounts, which are the design. This is its loosest excuse. |
| A refusal's reason must be possible, given the device's history. | A share of refusals was rejected as a limit: most questions go to devices that have just started. In 400 seeds 360,000 were answered and 950,000 refused. |
| The old judge stays. | A third of the planted bugs break no line, and yet are bugs. Only what the new one covers was deleted: the yes after a lost revocation, and the checks of an answered roster and of conflicts. |

Names that overflow their room raise an alarm, which only an operator ends. The judge counts that under limit A, although line 10 allows an operator only under C. It takes a home with room for a few names to get there.

## Planted bugs
They were patches, with a build for each, and five no longer fitted. Now one table names a text and what replaces it, and one build has them all behind switches. A run stops at its first failure, and passes over a seed that fails with no bug planted.
A pass with 400 seeds for each took ten minutes on five cores. The bug of the spare became `doubted-key-trusted`, and ten are new. The results below come from several builds, while the library was changing. The full run of 20,000 seeds was not made.

The judge of the contract caught 38 of the 63 by itself:

| bug | check | first seed |
| --- | --- | --- |
| `acknowledged-without-commit` | `NoDifferenceLeft` | 15 |
| `in-force-before-commit` | `RefusalsAreHonest` | 117 --at-home |
| `log-not-synced` | `RefusalsAreHonest` | 0 |
| `head-not-synced` | `RefusalsAreHonest` | 43 |
| `names-not-synced` | `RefusalsAreHonest` | 1 |
| `checksums-ignored` | `DevicesConverge` | 44 |
| `lost-tail-taken-as-torn` | `NoFactLost` | 164 |
| `failed-read-taken-as-damage` | `RefusalsAreHonest` | 23 |
| `signatures-unchecked` | `NoFactLost` | 0 |
| `second-copy-not-synced` | `NoRevocationForgotten` | 19 |
| `second-copy-unchecked` | `NoRevocationForgotten` | 385 --at-home |
| `home-not-synced` | `RefusalsAreHonest` | 3 --at-home |
| `home-not-replayed` | `NoRevocationForgotten` | 0 --at-home |
| `second-home-not-read` | `DevicesConverge` | 8 --at-home |
| `home-emptied-too-soon` | `NoRevocationForgotten` | 19 --at-home |
| `revoked-revoker-ignored` | `NoRevocationForgotten` | 0 |
| `complete-without-digest` | `NoStaleTrust` | 15 |
| `partial-names-too-little` | `NoDifferenceLeft` | 17 |
| `orphans-not-named` | `NoDifferenceLeft` | 6 |
| `enrollment-without-revocation` | `NoWitnessKnewBetter` | 65 |
| `late-facts-cut-short` | `NoDifferenceLeft` | a script |
| `yes-without-agreement` | `NoWitnessKnewBetter` | 0 |
| `late-enrollment-counts-as-agreed` | `TheftStaysLocal` | 42 |
| `revoked-witness-stands` | `NoStaleTrust` | 2 |
| `unknown-without-complete` | `NoStaleTrust` | 68 |
| `first-roster-wins` | `NoWrongRoster` | 5 |
| `roster-without-agreement` | `NoWrongRoster` | 71 |
| `fresh-after-sleep` | `NoStaleTrust` | 30 |
| `caught-up-too-soon` | `NoStaleTrust` | 0 |
| `cut-off-taken` | `NoFloodUnbounded` | 17 |
| `allowance-ignored` | `NoFloodUnbounded` | 17 |
| `excess-taken-for-the-operators` | `NoFloodUnbounded` | 272 |
| `talk-buys-time` | `NoFloodUnbounded` | 5 |
| `signs-unasked` | `NothingUnasked` | 46 |
| `peers-word-for-full` | `RefusalsAreHonest` | 843 |
| `refuses-everything` | `RefusalsAreHonest` | 3 |
| `refuses-everything-as-unconfirmed` | `DevicesConverge` | 5 |
| `refuses-for-a-false-reason` | `RefusalsAreHonest` | 0 |

It missed `failed-read-taken-as-damage` until it told a damaged store from a failing disk, and `excess-taken-for-the-operators` until it allowed twice an allowance only where something is cut off.

These 19 break no line of the contract, as far as we can argue. The judge of the design caught each. The other was not tried on them.

| bug | why it breaks no line | check | first seed |
| --- | --- | --- | --- |
| `doubted-key-trusted` | It was never acknowledged, so this is limit A. | `RevocationDeclined` | 21 --at-home |
| `full-disk-declines-revocations` | It is not acknowledged, so this is limit A. | `Convergence` | 24 |
| `cut-off-sent` | The peer takes nothing that it knows to be cut off, and the queue is bounded. | `CutOffSent` | 4 |
| `cut-off-peer-admitted` | It is no witness and gets no yes. The contract does not say who may be met. | `Admission` | 1 |
| `revoked-peer-admitted` | It is no witness and gets no yes. The contract does not say who may be met. | `Admission` | 1 |
| `replay-reported` | It is no witness, and only the report is wrong. | `Admission` | 3 |
| `answers-on-a-full-disk` | What has found no room is limit A. | `Room` | 41 |
| `answers-after-a-failed-write` | What has found no room is limit A. | `Room` | 28 |
| `answers-without-room` | A full subtree is limit E. | `Room` | 24 |
| `denies-without-room` | A full subtree is limit E. | `Room` | 5 |
| `fresh-after-restart` | To sign is no answer. | `Freshness` | 4 |
| `fresh-on-an-echo` | It has caught up by then, and an answer is no better than its witnesses: limit B. | `Freshness` | 0 |
| `unconfirmed-witness` | It has caught up, and an answer is no better than its witnesses: limit B. | `Freshness` | 0 |
| `first-witness-believed` | It has caught up, and a witness that lies is limit B. | `CatchingUp` | 0 |
| `doubted-branch-trusted` | It has caught up, and a witness that lies is limit B. | `CatchingUp` | 6 |
| `no-second-word` | An image that was put back is limit C. | `CatchingUp` | 0 |
| `cut-off-never-forgiven` | A full subtree is limit E. | `Allowance` | 12 |
| `estimate-declines` | It declines too early by a bounded amount, and a full subtree is limit E. | `Allowance` | 152 |
| `dead-sponsors-walked` | The work is large, but bounded by the store. | `Work` | 17 |

**6 are not shown to be caught:** `repair-skips-failed-read`, `revocation-declined-with-its-group`, `probe-needs-an-enrollment`, `full-subtree-not-probed`, `full-subtree-not-surveyed`, `cut-off-midway-untold`. The judge of the contract missed each in 400 seeds.
Neither judge caught `full-subtree-not-probed`, `probe-needs-an-enrollment` or `full-subtree-not-surveyed` in seeds 189 to 1,002, and the judge of the design caught none in the scripts of limits and meetings, which were not tried on `repair-skips-failed-read`.
The old judge caught such bugs about once in 500 seeds. A revocation that comes with a declined enrollment is now kept, which may hide those about full subtrees. That is a guess.

## The old judge and the home
- Every excuse for the spare, the shelf and the unpaid list is gone, and so is that for a peer that gives no account.
- `CutOffTaken` has its old rule for what a device holds. A quiet revocation must come from a refused peer for a cut-off key, or with an enrollment that had no room.
- `Room` lets a passed-over revocation be awaited by its name alone. The prototype awaited everything below its sponsor, which 7 seeds of 400 showed.
- A disk that is merely full must take the revocation of a trusted key. Before, it was excused.
- Bug 773: no meeting is excused for an enrollment that came with its revocation, and none is complete while a side trusts a key whose revocation it has sent.
- Bug 775: the refusal after a failed write is demanded, and one complete meeting must end it.
- Bug 785: a revocation from outside the store may be sent only if the device was given it.

Three checks allow more than they did. A meeting may spend nine signatures on each revocation that it puts in force from the home, which a session did as it opened, uncounted. After a failed read a device may send a stored revocation unasked. And a revocation that a failing disk keeps unlisted stays owed, with no yes for its key, where it once had to be listed at once.

Blind faults seldom hit the home, which is nearly all zeros. `--at-home` aims at its records, and adds small homes and disks with times of birth. It is a mode of its own, so that the old seeds keep their draws.
It found a flipped bit that lost an only copy, a bad sector that hid one, a complete meeting with a revocation unstored, and meetings that were cut on a disk that worked again. All were mended in the library.
Times of birth reached a rule that no seed ever had: two wiped devices with whole second copies confirm each other.

## Tests that were restated
| was | is | what differs |
| --- | --- | --- |
| `a_meeting_does_not_outlast_a_repair_that_lost_its_peers_revocation` | the same, and `nor_one_that_took_it_back_from_the_home` | The first puts an empty home back, so that the revocation is still lost. The second is the old steps, and it is kept. |
| `no_meeting_is_complete_in_which_the_spare_cuts_off_a_revocation_on_its_way` | `…_in_which_a_full_disk_cuts_off_…` | The mark is off. |
| `a_meeting_is_not_complete_if_a_full_disk_declined_the_answer_about_a_key` | `a_full_disk_takes_the_answer_about_a_key`, and `…_if_a_failing_disk_declined_…` | The full disk holds the revocation. The old assertion is made of a disk that takes no write. |
| the three `a_stall_of_the_listeners_disk_…` | the same | A failed read, in place of the spare, makes the session read as it opens. |
| `a_mark_on_its_own_chain_ends_even_the_no_for_a_revoked_key` | `an_alarm_ends_even_…`, and a control | A home of 300 bytes with no room for names, in place of a spare of one. |
| `a_device_catches_up_without_what_a_revocation_in_its_spare_has_cut_off` | `…_in_its_home_…` | The key is revoked and gets a no, where it was refused. |
| `a_revocation_that_a_failed_provisioning_has_left_in_the_spare_is_passed_on` | `…_in_the_home_…` | Both sides hold it, where only the peer did. |
| `an_invalid_enrollment_that_was_pending_gives_no_rights_after_a_meeting` | the same | A small home in place of a small spare. |
| the three of `forgetting.rs` | the same | They read the yes from the facts, and require limit C to be counted exactly then. |
| five marked seeds in `open_seeds.rs` | the same | The marks are off. `found/unstored.rs` has their stories, and all four of its scripts fail on `867e3b94`. |
| `no_promise_is_broken_in_500_seeds` | the same | It must reach facts that a failing disk declines, every limit and an answer. A declined revocation is reached by the new 300 seeds. |

## Every run
Failures of seeds. The judges and the library both changed between rows.

| the library | as drawn | `--at-home` | what failed |
| --- | --- | --- | --- |
| the prototype, old checks | 40 of 200 | | outdated rules |
| the prototype | 8 of 400; 2 of 400 by the contract alone | 33, then 5, of 300 | the waits and the home's faults above; the judges did not know what a harmed home may cost |
| with quiet revocations | 32, then 0, of 300 | 44, then 13, of 300 | the judges misread a cursor; gaps about doubted keys |
| with the alarm's meetings | 5 of 1,000 | 118, then 4, of 600 | the judges did not know the alarm; cut meetings on a sound disk |
| with bad sectors | 3 of 600; 3 of 500 fresh | 1 of 400 | those cut meetings; an unstored revocation; one unlisted on a bad sector |
| the finished home | 1 of 500 | 1 of 300; 6 of 1,000 fresh | gaps of the judges, and [bug 870](../bugs/bug-870-a-quiet-revocation-stays-quiet.md) |
| the same, judges mended | 4 of 3,000 fresh | | bug 871 three times, and [bug 872](../bugs/bug-872-a-revocation-in-the-log-alone.md) |
| the same | 3 of 2,000 fresh, with `--wide-damage` | | one like bug 871; [bug 873](../bugs/bug-873-a-doubt-that-outlasts-the-fault.md); a wait that a dying device noted on its second disk, which the judge now knows |
| the same | | 4 of 2,000 fresh | two like bug 871; seeds 874000911 and 874001393, in which a device refuses as not agreed after a complete meeting. The first is the judge's, below, and the second [bug 874](../bugs/bug-874-a-widened-doubt-outlasts-its-keys.md) |
| bugs 870 to 874 mended | 2 of 3,000 | 4 of 1,000 | the judges, below. All seeds from here on are fresh |
| the same | 1 of 2,000; 2 of 1,000 with `--wide-damage` | 1 of 2,000 | the judges |
| the same | 0 of 1,000; 2 of 2,000 | 3 of 1,000 | [bug 875](../bugs/bug-875-a-record-that-no-label-counts.md) twice; the judges |
| the same | 0 of 1,500; 0 of 1,000 | 3 of 1,000 | bug 875, [bug 876](../bugs/bug-876-a-full-disk-leaves-a-snapshot-uncopied.md) and [bug 877](../bugs/bug-877-a-caller-has-the-home-checked-again.md) |
| bug 875 mended | 0 of 1,500; 0 of 1,000 | 1 of 1,000 | the judge, as in bug 873 |
| bugs 876 and 877 mended | 2 of 3,000; 1 of 2,000 | 2 of 3,000 | the judges three times, and two that are open |
| the same, judges mended | 1 of 2,000 | | the third that is open |

The aim of 30,000 fresh seeds with no failure was not met. Of the last 30,000, 25 failed, and three still do. None shows a wrong answer, and none has a test:

- 886001106 is **a real loss**, [bug 878](../bugs/bug-878-a-failed-provisioning-leaves-a-revocation-uncopied.md). The other judge passes the seed.
- 885001071 with `--wide-damage` is **limit A**, as we read it. While a device's store is damaged, a peer with no chain hands it nearly 300 revocations. Those use up the strangers' share of the home, with 26,018 of its 131,072 bytes taken, and 214 leave only their names.
  One is an admin's revocation of herself, which no member holds. So after the repair the device rightly doubts her, and refuses her team's roster until somebody brings it again.
  The simulator's operator does that only for a small home, or after a failed `add_facts`. In a trial he did it here too, and the seed passed. A real change must allow that only where a meeting went beyond a carrier's share.
  But line 10 allows an operator only under limit C, so by its letter this seed breaks the contract. Either that line must name limit A, or this is a bug. That is not decided. Whether a second meeting with the stranger would cure it was not tried.
- 885002000 with `--at-home` is **the simulator's fault**. Every device was provisioned from another's snapshot, so one needs its operator (limit C). He acts only if `status` says that it is unconfirmed. That gives one reason, and a fact that is awaited comes first.
  Such a fact is given up after a period with room. `Fleet::heal` lets a period pass only once, and did so before it had raised the allowances, when this device had no room.
  In a trial `has_waited` was cleared after `raise_allowances`. The wait then ended, the operator spoke, and the seed passed. Our first guess, that he need only speak sooner, left the device refusing for the awaited fact.

These were traced at commit `5fc9fb65`, with the code frozen. So no trial was kept, each ran on its own seed alone, and nobody else has checked them.

## Where a judge was wrong
Each was read from the seed's trace, and the seed passes with the change. Only the first two have scripts. [An independent check](../checks/restated-tests-checked.md#the-judges-late-changes) found eight wider than their arguments, and that one can excuse an answer.

| seed | what happened | what the judge now allows or does |
| --- | --- | --- |
| 873001165, 883001482, 882006805 | [Bug 873](../bugs/bug-873-a-doubt-that-outlasts-the-fault.md). Our first mending missed it, since a small reserve also makes the home small | Names in place of revocations, after a failed call beyond the share |
| 874000911 | A witness with a small home was given a revocation during a repair, and kept its name. It is no witness for that key, so its peer cannot deny an unknown one (limit A) | Such a witness counts like one whose disk has failed |
| 880000149 | A device died with a record in its second home alone, and that record was then damaged | The alarm, as it did with the disks the other way round |
| 880000441 | A question put the home in force once the disk had room, and was judged by the listing from before | It lists again first. Nothing is loosened |
| 880000535 | A start ended a device's being confirmed, unseen | It reads the status after every start. Nothing is loosened |
| 880000729, 883000960 | A compaction, or a failed read, kept an announcement from being unpacked, and a small home had no room for it. So the device caught up again (limit A) | That refusal, with a small home only |
| 881000329 | A refused peer's revocations are quiet from the 33rd on (limit D), and the judge's flood began at 50 | 33, for a device that has had a refused meeting |
| 881002265 | A read failed while facts came that the device held already. It could not know that | The refusal that follows declined facts |
| 882001120 | A write failed in the meeting that was to end that refusal | The refusal lasts until the next |
| 883000446 | A bad sector of the log came after a flipped bit elsewhere, and a flipped bit may cost nothing | The facts in that sector, as without the bit |
| 883002608 | What a device took while it could not be read was put down to a recording | As in a meeting, that call's new facts are not judged. A recording must still not be admitted |
| 883002798 | A question found damage from long before | A refusal for damage after an answer, if the disk was harmed |
| 883003891 | Both homes of a full disk were harmed (limit C), and the judge then expected a second copy of an old listing | It expects that only of a device that can be read |
| 884000376, 884003108 | A device died in its second disk, in a commit during a job, and its reply counted as acknowledged | A dead device acknowledges nothing, whichever disk it died in |
| 885000950 | A home with room for less than one name raised the alarm | The alarm with 12 more bytes of room, which the last name's frame needs |

The marked seeds of bugs 872 and 873 are gone from `open_seeds.rs`. `found/full_homes.rs` has their stories as scripts. The tests of bugs 870 and 871 have lost their marks, and the first also hands in another revocation of the key.
Every test of a fix of the library was seen to fail without it.

**A gap.** To remove one file, the simulator remakes them all. On a disk that tells when a file was made, the folder then looks like a copy, and the device catches up. So only the other disks show what one lost file does by itself.
