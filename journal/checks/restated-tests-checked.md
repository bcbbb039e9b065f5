# The restated tests, checked independently

The home, one secret, roster edits, whole handovers and the end of older peers changed several hundred tests. Someone who wrote none of that compared them with `867e3b94`, from the diffs and not from the authors' tables.

## How

A script listed the tests' names before and after: 2,862 became 3,043, and about 150 names went. Each of those has a successor, or pinned only a deleted mechanism: the mark's slot, the entrusted revocation, and the checker's excuses for format 13 and older peers.
No test that passed has gained a known-issue mark. The search for changed numbers gave four lines, none looser.

**Neither script found anything.** All that follows came from reading, and most has one shape: the assertion is the same, but the workload was changed until it held.

## What had been loosened

| where | how | now |
| --- | --- | --- |
| flags and late copies | Each removal gained an edit, so nothing tested what 0.1.0 has signed | **A regression.** Two marked tests have the old facts: [bug 1030](../bugs/bug-1030-removals-that-the-last-release-signed.md). The late copy has been mended since, and the flag has not |
| `kept/failed_syncs.rs` | The fault hit both files of the spare, and now one of the home | **A regression** under limit A, and marked: [bug 1031](../bugs/bug-1031-a-disk-that-loses-all-but-the-label.md) |
| `wrong_yes/refused.rs` | Bug 496 lost its mark because 300 now fit. With only a name the yes remains | That case has a marked test, as a limit must |
| `kept/damage.rs`, `doubted/` | The old tests harmed a spare that had a mark. None harmed a home that had the alarm | Restored, and they pass: a flipped bit, a lost sector, an old or short file, each file lost in turn, a compaction and a wipe |
| `cli/no_room.rs` | It harmed the home, while the log had the revocation | It loses the log too, and passes |
| the strict check | Limits B and C excused every answer after a new disk, even on the word of another empty one | They need a word that leads back to a device which has lost nothing. All scenes and 45 s of the fleet still hold |
| the checker's judge of the contract | A rule against partial meetings with no cause had become a mere count, so a build that left out everything would pass | They may be a tenth |
| `a_thiefs_edit_clears_no_flag…` | One case asserted only the plan | It asserts both ends: the flag stays unless the plan is accepted |

A full disk now takes a revocation, so an unchanged test may no longer stage one that is declined. So 181 tests of wrong yeses and full disks were run once with a home that keeps only names. Sixteen failed, each where it expects the revocation to be taken, and none with a wrong yes.

## Weaker outcomes that were accepted

| what | why |
| --- | --- |
| The alarm stops all answers, where the mark stopped a subtree | It takes over a region's allowance, with the usual reserve. With the least reserve it takes about 16,000 keys, which one tablet can enroll. An upgrade turns a mark into the alarm, which is bug 993 |
| A handshake read 3,961 times before maintenance | Traced: a meeting does four steps of the marking, in code that has not changed. The reads were the same on a sound disk, a full one, and one that had been full, and 9 after maintenance on each |
| A thief's edit clears a flag if its plan is accepted | The plan shows it, and until she is revoked she can clear any flag of her teams |
| A dropped key that no roster lists passes for new; `join` erases the key in use; an old snapshot catches nobody up; a team without the members' secret refuses | Each is the change that was wanted, and is in the changelog |
| The drill of power losses converts stores of 0.1.0, and no longer those of formats 12 and 13 | `frozen/conversion.rs` still fails those at every write, though not in a real process |
| Shared keys in two live floods cost about 3,200 more reads, where the comment said 2,900 | The limit is unchanged. Another salt misses it, which is marked as bug 1070 |
| A wiped device beside 96 full tablets stays unconfirmed | It is a refusal, the price of bug 685, and its cure is asserted |
| The test of bug 756 passes with a weaker assertion | The device is still not told that it is cut off. It answers nothing, and the cure that it names is tested |

## What the simulator now excuses

These were read, and not narrowed.

- **Damage after any bad sector of the log** (`NoFalseDamage`), however few reads have failed. And a fact in a sector that was set aside is no longer owed when the sector is back. Only `store/faults/bad_sectors.rs` holds the store to both.
- **The alarm** after any harm to a lone home, even one flipped bit, and after harm to one file of a device that ever died in a write to the other. `thieves/never_forgotten/home/damage.rs` forbids the first. While it is excused, so is a meeting with a doubted key.
- After any failed read, a revocation may be sent unasked for the rest of the run.
- The five seeds of bugs 807 to 809 pass because their stories have changed. The scripts in `found/unstored.rs` are the evidence.
- Bugs 870 to 872 were mended in the product. Bug 873 was ended by an excuse: a flood beyond its share of the home leaves only names. The seeds of 872 and 873 gave way to scripts, which were not read.
- The last changes add more, each after a failing seed: the alarm after a death in a call, lapses with a small home, a longer refusal after a failed read or write, and a witness that kept only a name. The contract's judge now takes 33 orphans for a flood once a device has refused any peer, and so knows one of the design's caps.
  None of these was run against a planted bug by this check. The next section does that.

## The judges' late changes

A second independent check read [the 15 changes](../decisions/contract-judge.md#where-a-judge-was-wrong) from their diffs, against [the contract](../../docs/promises.md). It changed no code, and replayed none of their seeds.
**Eight are wider than their arguments, and one of those can excuse an answer.** None was seen to hide a fault.

| first seed | limit | verdict |
| --- | --- | --- |
| 873001165 | A | **Wider.** The flood is summed over all the revocations that the device holds, even those long out of the home. It excuses only a refusal and an operator |
| 874000911 | A | **Wider.** The witness is excused for good, and not only while it doubts that key. It excuses only refusals |
| 880000149 | C | Holds. Any harm to the second home counts, but only until the device is up again |
| 880000441, 880000535 | none needed | Both hold: the judge only looks more often |
| 880000729 | A | **Wider, and the worst.** See below |
| 881000329 | D | **Wider.** Any refused meeting and any 33 orphans, on either side, excuse any missing revocation. Promise 9 is still checked apart |
| 881002265 | none: a true refusal during a fault | Holds. A complete meeting ends it |
| 882001120 | the same | **Wider.** Until the next start, a failed write also renews a refusal that had already ended |
| 883000446 | none: promise 1 does not cover bad sectors | Holds |
| 883002608 | none needed | Holds. A recording is still not admitted |
| 883002798 | none: a true refusal | **Wider.** Any earlier harm counts, even if it was repaired |
| 883003891 | C | **Wider.** It covers an unreadable device whatever the cause, but only puts the check off |
| 884000376 | none needed | Holds: a dead device tells nobody anything |
| 885000950 | A | The 12 bytes hold. The excuse that they extend is **wider than the contract**: this alarm needs an operator, which promise 10 allows only under C |

**The worst.** With a small home, a compaction that drops facts counts as trouble of the disk (`interruptions` in `node/telling.rs`). So does a death in a call, with a small home or a second disk, which is not among the 15.
The contract's judge never clears `has_had_disk_trouble`. Such a device, on disks that never failed, may then count as caught up while it lacks a revocation that its witness held, so promise 6 is not enforced there. It may also need an operator.
In a scratch copy, only real trouble was let excuse those two things and a loss of revocations. Seeds 0 to 399 still passed that judge, as drawn and with `--at-home`. So those seeds do not need the width, and it should go.

| the history checker's rule | limit | verdict |
| --- | --- | --- |
| `judge/quiet.py` | D, and A on a tight disk | **Wider.** After a wipe or damage, all that ever may have been quiet is assumed held while its key has no live enrollment. `second_copy.py` takes that for knowledge, so it can miss the loss of such a revocation. This was read, and not staged |
| `certain_witness` | none: a true refusal | Holds. It needs under 1 MiB and the stated reason. It covers every caller, and not only a recruit |
| the conversion drill | none needed | Holds. No fact may be missing, as before, and the old log must stay byte for byte |

The unit tests of these three pass. No fleet or drill was run.

**Planted bugs.** All 57 that the journal lists as caught still are, each by the judge named there. 55 fell to the same check at the same seed or script, which was tried first. Two no longer fail at their seeds:

| bug | was | is |
| --- | --- | --- |
| `head-not-synced` | `RefusalsAreHonest`, seed 43 | `NoFactLost`, seed 164 |
| `home-not-synced` | `RefusalsAreHonest`, seed 3 with `--at-home` | `DevicesConverge`, seed 8 with `--at-home` |

Whether a looser judge or a changed story moved them was not traced. The judge of the design **missed all six** that were never shown to be caught, in seeds 0 to 399. The other judge was not tried on those again, and the run of 20,000 seeds was not made.
No bug was planted inside one of the new excuses, so this shows that the old catches stand, and not that the excuses are safe.

**One script's workload changed too,** 15 minutes after it was written: `a_liar_that_drops_its_account_…` in `found/unstored.rs`. Its ballast of 1,200 stays, and those of 1,201 and 750 are added steps. The assertions are the same, and it has 160 cases for 144.
But the death moved from a lone disk to a second disk, and from the first six operations to the first four. So it is another story, and the first is no longer scripted there. That it fails on `867e3b94` is the author's word: this check only read it.

## Not checked by the first check

- Only the tests named in the first table, and their neighbours, were run. The rest were read. No old test was run again: that they passed is taken from their having had no mark.
- Tests and judges that are wholly new were not read: `thieves/never_forgotten/home/`, `frozen/migration.rs`, and both judges of the contract. Nor were the planted bugs run. One of them, `declined-revocation-forgotten`, has given way to `doubted-key-trusted`.
- Tests whose text has not changed were only searched for the names of deleted files. Four in `test_key_order_limits.py` remove an `ended-*` file that no longer exists.
