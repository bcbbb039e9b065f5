# Narrowing the judges' late excuses

[An independent check](../checks/restated-tests-checked.md#the-judges-late-changes) found eight excuses of the simulator and one of the history checker wider than their arguments. A wide excuse hides a fault that a later change brings, so they were narrowed before the work on speed.
No seed, workload or limit has changed, and nothing is excused that was not before.

| first seed | was excused | is excused now |
| --- | --- | --- |
| 880000729 | A death in a call, or a compaction, counted as trouble of the disk for good | It excuses refusals only: no answer, no loss and no need of an operator |
| the same | After any trouble ever, a device could count as caught up without a revocation that its witness held | Only if a disk has failed or been short of room since that meeting began |
| 873001165 | A flood was summed over all revocations that the device holds | Over those whose bytes are in a file of its home |
| 874000911 | A witness that may have kept a name, for good | Until it lists the revocation of each such key |
| 881000329 | Any missing revocation, if either side had 33 orphans and a refused meeting | Each must be of a key with no live enrollment at its holder. The 33 count only at the holder |
| 882001120 | A failed write renewed a refusal that had ended | It prolongs only one that has not |
| 883002798 | Any earlier harm let an answer lapse for damage, any number of times | Each harm can be found once |
| `judge/quiet.py` | A revocation that had ever been possibly quiet counted as kept after a wipe | It must be listed as soon as its key has a live enrollment, and no reply may show that it is gone. The new test's two lies both passed the old judge |

**Two stay.** That of 883003891 only puts a check off until the device can be read. That of 885000950 lets the alarm need an operator under limit A, which is a question about line 10 of the contract, and not about the judge.

**The simulator's own fault,** at seed 885002000 with `--at-home`, is mended: the period after which a declined fact is given up may pass again once the allowances are raised.

## What the narrower judges found
Nothing, in the seeds of the table and in seeds 0 to 599, each as drawn, with `--at-home` and with `--wide-damage`. Of 3,000 fresh ones from 911000000, in the same three ways, five failed:

| seed | what happened | what was changed |
| --- | --- | --- |
| 911002937 | [Bug 1101](../bugs/bug-1101-a-held-chain-fills-the-disk.md). The old judges fail it too | The library |
| 911000338, 911000785, 911001040 and 911001221, with `--at-home` | The narrowing had gone too far. The simulator lets a dying call run on, so the second disk sees the first fail. A home with 1 to 22 bytes for names then rightly raises the alarm, and meetings only swap revocations | Such a meeting is excused again, but only after a death in a call that brought revocations, with a second disk and no room for their names |

Seed 912000334 fails as `Convergence`, with the old judges and library too. One device died in a call that brought a flood of revocations, and is then no witness for that subtree for good. Its only peer refuses about unknown keys, and the judge of the contract passes that.
By the trace it has kept a name whose revocation nobody holds, as in seed 885001071. That was not confirmed, and no judge was changed for it.

## After release 0.3.0

Five more judges were known to be loose. No seed, workload or limit has changed. Nobody else has checked these changes.

| judge | was excused | is excused now |
| --- | --- | --- |
| `unattended` | `not_kept` about any roster of another scope, for good once the device had met 0.2.0. It did not judge that refusal for `trusted` and `allowed`, and accepted any in the end | Only where the device need not know the key, the roster's conflict or a listed member's subkeys. After an old peer, until a meeting with a whole witness, or with any witness a period later. The same holds in the end |
| `unattended` | `facts_missed` for good, after any full disk or loss | Until the meetings of one run span a period |
| `unattended` | Any refusal for a full disk, also beside the default ballast, which a quarter of its daemons keep | Nothing, if the ballast had 32 MiB |
| `judge/gap.py` | `facts_missed` without a peer, after damage to any file | Not after damage to the write-ahead log, the reserve or three caches, unless the second folder may lack names. Those were 117 of 242 runs on damage |
| the lab | A meeting counted as complete while heads of other scopes were left | It counts as cut, unless a side began on an earlier release. Earlier figures for check 3 flatter fleets with partial devices, and were not measured again |
| `scripts/test` | [Skipped tests counted as passed](../bugs/bug-12952-skipped-tests-counted-as-passed.md) | They are named and counted apart |

**What they found.** Nothing new. Three runs of `unattended` had 22,936 refusals as `not_kept`, 1,597 as `facts_missed`, and 29 disks that were filled beside a ballast. One run showed bug 9900, as the old judge does. `--doctor` catches a lie for each of the two narrowed checks.
`test_real_run.py` passed 48 fleets of 48, at a load of over 100. Two fleets of 150 s with twice the faults broke only the check that a device needs no operator after losing its store, as with the old judge.

**Two wrong guesses.** The first rule for `not_kept` raised 55 alarms about kept teams. Each roster listed a member of another scope, whose subkey the key might have been, so the refusals were right.
And the manual's "a disk in memory has no ballast" was taken to mean tmpfs. So the second run gave nearly all daemons the default ballast. It had 19 of those 29 full disks, and no refusal as `facts_missed`.

**Still loose.** The history checker, the strict check and the lab switch the ballast off. Damage to the log, the index or the manifest still explains any `facts_missed`, since the record does not show whether the second folder had named a roster by then. A refusal that follows a repair in the same run is not judged.
