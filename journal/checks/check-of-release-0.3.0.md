# The check of release 0.3.0

An independent check, by someone who wrote none of the product, recorded what clients sent and got back while real daemons failed under load. It held those records against the promises, and ran fresh seeds of the simulator.
It ran four builds without link-time optimisation, on a shared machine of 32 cores with a load of 30 to 300. So it says nothing about speed. Every run is listed here. No part was repeated on the same build, and the new recorder varied its fleet from run to run.

| build | what it is |
| --- | --- |
| `0c221f11` | the code before the release's last changes |
| `5ee1ee30` | with the fix for bug 9900, a refusal that was to fix bug 10001, the early names of removals, heads first, and the shorter opening beside a flood |
| `4412dc37` | with the fix for bug 10400, and four other small fixes |
| `79b4c921` | the release's behaviour, but for the later fix of [bug 10903](../bugs/bug-10903-an-empty-file-of-roster-names.md). The refusal that was to fix bug 10001 is taken out again, partly because of this check. **The two builds before it had that refusal** |

## The result

**The release does not keep every promise, and `scripts/check-promises` does not pass.** No judge found an acknowledged fact lost, or a yes for a key whose revocation the device held, outside the limits.

- **Two open bugs still give a wrong answer about a team.** A removal that only a device of release 0.2.0 holds does not cross a partial device ([9900](../bugs/bug-9900-an-old-depot-keeps-a-removal-to-itself.md)). Nor does a removal just below a roster conflict ([10001](../bugs/bug-10001-a-removal-below-a-conflict.md), found here).
- **One wrong answer was found and fixed.** After an interrupted write and a restore, an older roster answered in the place of one that the device had held ([10400](../bugs/bug-10400-a-summary-fits-every-head.md)).
- **Promises 10 to 12 broke without a wrong answer.** Fleets in which every whole device had lost its store needed an operator ([2603](../bugs/bug-2603-no-witness-is-left.md)). The fix for 9900 refuses questions that the contract's judge wants answered. One message advises a cure that does not work ([10401](../bugs/bug-10401-provision-advises-a-confirmed-device.md)).
- **Promises broke under limits B, C and E** in every run of the strict check, and under limits A to E and G in the simulator.

## What is promised, and what was seen

The counts are of `5ee1ee30` and `4412dc37`. "The new recorder" is described [below](#the-new-recorder).

| promise | where | result |
| --- | --- | --- |
| An acknowledged fact is durable and comes back byte for byte, and a spoiled one is never used | the brief; promise 1 | Held in all records and drills |
| Devices that finish a meeting hold the same facts and give the same verdicts | the brief; promise 2 | Held for all that the reports called settled. Four meetings left subtrees unsettled with no cause ([10403](../bugs/bug-10403-a-meeting-with-a-busy-phone-leaves-admins-unsettled.md)) |
| A revocation is never forgotten | the brief; promise 3 | Held after kills, wipes, old stores, damage and full disks. **Broken under limit C,** when both folders were lost or put back |
| No yes rests on a witness that held the revocation | promise 4 | Held |
| The highest roster wins, and conflicts are flagged | the brief; promise 5 | Held for the facts that a device had. **Broken** by 10400 in one seed, before its fix |
| No answer without a meeting in the period | the brief; promise 6 | Held |
| A device with an old or empty disk catches up before it answers or is a witness | promise 6 | **Broken under limits B and C,** in the strict check's scenes with thieves as first witnesses. Held otherwise |
| A flood changes no answer and stalls no honest fact | the brief; promises 7 and 11 | No answer changed. **Broken under limit E:** honest facts below the flooding admin were held up, in 8 of 38 checks |
| Nothing is signed unasked | promise 8 | Held |
| Revocations cross in each finished meeting | the brief; promise 9 | Held |
| Devices converge and answer again | promise 10 | Held in the new recorder's fleets. **Broken** by 2603 and its relatives in the history checker and the simulator |
| A theft stops no answers outside its subtree | promise 11 | **Broken,** as the judge reads it, by the refusals of [10000](../bugs/bug-10000-a-thief-poses-as-an-old-peer.md) and by the refusal for 10001, which has been taken out. No thief was involved in those |
| A refusal gives its true reason and a cure | promise 12 | **Broken** by 10401. One device's `facts_missed` had a cause that the judge does not know, [below](#the-failures-of-the-parts) |
| An answer that rests on heads is the witness's answer | `trust.md` | Held. Whole devices gave 526 answers while they lacked some of their witness's rosters of that team |
| For one period, no older roster answers for one that was lost or declined | `behaviour.md` | Held in 12,185 answers. **Broken under limit C** in 21, after a new disk had destroyed a roster's only copy |
| A partial device answers as a whole one would, or refuses | the README; `partial-devices.md` | **Broken** by 10001 and 9900, as counted below |
| This release and 0.2.0 can be mixed, and a conversion loses nothing | `behaviour.md` | Held between whole devices, and in the drill |
| Nothing below a revoked key is sent | the README | Held in the real records. **Broken** by one message in about one seed of 10,000 ([10402](../bugs/bug-10402-one-message-below-a-revoked-key.md)) |
| The README's and the guide's commands, exit codes, errors and permissions | the manual | All 27 spot checks held, on `5ee1ee30` |

## The new recorder

[`unattended`](../../verification/checker/README.md#daemons-that-dial-by-themselves) shares no code with the other recorders or judges. Its 36 daemons dial by themselves for 240 s of faults, and then settle. They are killed, stopped, paused, cut off, compacted, wiped, put back from old copies and given full disks. Four of them run release 0.2.0 in a mixed fleet, and their own answers are not judged.

| build | fleet | faults | answers | what broke |
| --- | --- | --- | --- | --- |
| `0c221f11` | mixed | 152 | 90,794 | 42 answers by bug 9900, and 15 by 10001. A ballast hid the full disks in this run |
| `0c221f11` | upgraded | 190 | 100,614 | 9 answers by 10001 |
| `5ee1ee30` | mixed | 190 | 74,781 | 13 answers by what is left of 9900, and 21 under limit C |
| `5ee1ee30` | upgraded, with eight small backlogs | 151 | 78,725 | nothing |
| `5ee1ee30` | upgraded, with shorter gaps between faults | 182 | 68,629 | nothing |
| `4412dc37` | mixed | 188 | 76,309 | 23 answers by what is left of 9900 |
| `4412dc37` | upgraded, with shorter gaps between faults | 211 | 75,529 | nothing |
| `79b4c921` | mixed | 183 | 81,247 | 12 answers by 10001, 4 by what is left of 9900, and 4 under limit C after a new disk |

After the fix for 9900, every such answer rested on a witness that the device had met after the old peer. None rested on an earlier one.

**The judge catches a doctored record.** `--doctor` falsifies a real record in 15 ways, such as a yes after a revocation, a fact gone after a restart, a head that never arrives, and an answer without a lost roster. Those must raise 18 different alarms, each at a falsified event. It raised all 18, on a record of `0c221f11` and on one of `4412dc37`.

**Scenes aimed at the fix for 9900** ran on `5ee1ee30` and `4412dc37`. The phone kept refusing through a full disk, kills, a boot, a compaction, and an old meeting that overlapped the curing one in either order. It said yes on another phone's word after a wipe, after an old store, and after a kill on a disk that took no write. Bugs 9900 and [10801](../bugs/bug-10801-a-wait-that-was-never-written.md) say so.

## The parts of `scripts/check-promises`

| part | `0c221f11` | `5ee1ee30` | `4412dc37` |
| --- | --- | --- | --- |
| `strict` | broken under limits B, C and E | the same | the same |
| `strict_phones` | passed | passed | not run |
| `spot` | **failed:** a mistake of this check | passed | not run |
| `dialing` | passed | not run | passed |
| `partial` | **failed:** a mistake of the script | passed | passed |
| `bulletins` | passed | **failed:** 1 test of 1,192 | not run |
| `plain` | passed | passed | passed |
| `full` | passed | **failed:** 10401 | **failed:** an unknown gap |
| `mixed` | passed | passed | passed |
| `phones_full` | **failed:** 2603 | **failed:** refusals for 10001 | passed |
| `phones_mixed` | **failed:** 9900, 10403 | **failed:** 2603, refusals | **failed:** 1 answer by 9900, 2603, 10403 |
| `handovers` | **failed:** 9900, 10403, a mistake of the judge | **failed:** 2603, 10403, a refusal for 10001 | not run |
| `regions` | **failed:** 45 answers by 9900, and 33 by 10001 | **failed:** 7 by 9900, and 11 by 10001 | **failed:** 3 by 9900, and 10 by 10001 |
| `conversion`, `compaction`, `requests` | passed | passed | not run |

### The failures of the parts

- **`spot`** ran the README's commands with a program whose file was not named `meetsync`.
- **`partial`** gave release 0.2.0 to two tests that need 0.1.0. The later runs had a build of 0.1.0, and skipped nothing. Without `MEETSYNC_OLD` the part skips those two, and `bulletins` skipped the tests that need an earlier release.
- **`bulletins`** failed because a test reads a sentence of the field guide, which had been reworded. That is mended.
- **`full` on `5ee1ee30`.** Every device had lost its store. The recorder then provisioned one from a confirmed device that had missed facts, `provision` refused, and that machine's recorder ended. All 37 findings say that the fleet did not converge after that.
- **`full` on `4412dc37`.** One device refused 29 questions as `facts_missed`. It had been given a new disk, was killed 0.3 s into its first start, and was wiped. Its log names rosters without names as the cause. The manual allows that refusal if the names were unwritten, and the judge does not know that a kill can leave them so. This was read from the record and the code, and was not staged. The judge is unchanged.
- **The refusals for 10001** were each about a team with two lists under its top version, just after a meeting with a partial peer. The two in `phones_mixed` on `5ee1ee30` were not looked at singly.

On `79b4c921`, `phones_full` passed. In both of its passing runs one device needed an operator, which the judge counts under limit C.

## The simulator

The `checked` profile, with both judges. Each build had about as many seeds in each of the seven modes.

| build | seeds | from | failed | broke a promise under a limit | by a known open bug |
| --- | --- | --- | --- | --- | --- |
| `0c221f11` | 13,100 | 104000000 | 9 | 7,732 | 4,998 |
| `5ee1ee30` | 26,500 | 105000000 | 12 | 15,678 | 10,139 |
| `4412dc37` | 23,800 | 106000000 | 7 | 14,097 | 9,094 |

That makes 50,300 seeds on the two builds after the last new mechanism. The open bugs that the judges recognise and count are 1341, 2602 and 2603, each of which needs an operator. Batches that were stopped to free the cores are not counted: 9 on the first build and 4 on the second.
Seed 99101200 of `--behind`, which [an earlier check](check-of-lean-and-the-stream.md#the-simulator) had stopped, does not hang. It passes after eight minutes with its trace.

The first three digits of a seed give its build. "Contract" says whether the contract's judge alone fails it. Replay one with `meetsync-sim --seed N` and its mode, on that build.

| seeds | contract | cause | whose |
| --- | --- | --- | --- |
| 105200166 `--wide-damage` | promise 5 | Bug 10400. A checksum over bytes that end in their own checksum is the same for all such bytes | the product's, fixed |
| 104400058, 104401358, 105500553 `--resuming`; 104200893, 106300345 `--at-home` | passes in the three tried | Bug 10402. Prints showed it in the first build's three, and the others fail the same check | the product's |
| 106200100 `--wide-damage` | passes | [Bug 10404](../bugs/bug-10404-a-wiped-device-reads-much-in-an-idle-meeting.md). **Partly traced** | the product's |
| 104100207 `--wide-damage` | promise 10 | As bug 1341, but the device needs `declare-current --handed-in-again`. With that the seed passes | the product's |
| 105503513 `--resuming`, 106300571 `--at-home` | promise 10 | As bug 2602. After disk errors and kills the device doubts its past, and its witnesses lie in one branch. **Partly traced** | the product's |
| 104200800 `--at-home`, 105003220 `--behind` | passes | An answer lapses, or a meeting does not settle, with room for only a few agreed spans. Both pass with the usual `agreed_spans` | a tiny cap |
| 105203000 `--wide-damage` | passes | A meeting was still making its 1,100 probes, one for each round trip, when its time ran out. Its caps were tiny. **Partly traced** | probably a tiny cap |
| 104401278 `--resuming` | promise 11 | The only trusted witness is honest in one meeting, and takes back its word in the next. That is limit B, and the judge's excuse is too narrow | the judge's |
| 104100174 `--wide-damage`, 105501867 `--resuming` | passes | A log file is deleted, and the manifest has a bad sector. The judge demands a fact before maintenance has decoded it again. With that check put off, the second seed's device took the fact back from its own log | the judge's |
| 104501366, 105001577 `--behind`; 106202124 `--wide-damage` | passes | A lying admin calls the witness revoked in another meeting, so the device refuses, as the manual says. Prints showed it in the first two, and the third has the same liar and refusal | the judge's |
| 105501240, 105502511 `--resuming` | passes | A kill falls after a roster is named and before it is acknowledged. After a wipe the device awaits it. **Read from the traces** | the judge's |
| 105303788 `--at-home` | passes | A provisioned store finds the rosters' names damaged, and opens a gap. **Read from the trace** | the judge's |
| 105501557 `--resuming` | passes | A follower agrees on a matching fingerprint, and its reply is never sent. The judge waits for the reply. **Read from the trace** | the judge's |
| 105000892 `--behind` | promise 10 | The last questions find a flipped bit, and the device is given no time to repair it. With one more round the seed passes | the judge's |
| 104500328 `--behind` | promise 1 | The simulator did not see a device sign a fact of over 16 KB, and called it forged | the simulator's, mended |
| 106301152 `--at-home` | passes | At the default caps, one side gives up a meeting that has stopped moving, and the other is still open after 161 s. Both had had slow or failed reads. It was traced later, as [bug 12951](../bugs/bug-12951-the-simulator-counted-no-time-for-names.md) | the judge's |
| 106402101 `--bulletins` | promise 10 | As bug 9902: the device asks for revocations again, after damage beside a write-ahead log of 4 bytes. **Partly traced** | probably a tiny cap |
| 106601988 `--partial` | promise 10 | Two roots are each other's only witnesses, and both have had disk trouble. One refuses a roster, and the judge does not wait. With one more period the seed passes. It fails on the release's build too. **Partly traced** | probably the judge's |

Nobody else has checked these causes. The judges' mistakes are left as they are.

## Judges and scripts that this check changed

Someone who did not write them read the first five changes.

- **The excuse under limit A in `regions` was not sound as written.** It excused any answer from a device's own facts while the top version was in conflict, also one that ignored a head, a revocation or a whole peer's roster. A new test has a doctored record that it passed. It was narrowed, and the narrow form still covered all 33 such answers of the first build.
- The history checker now sees that a meeting cut in the heads can catch a partial device up, but only from when that device is seen to hold all that it keeps.
- The simulator recognises a large fact by the hash that a device has signed.
- The part `partial` gives release 0.2.0 to the tests that expect it.
- In the drill of requests, the phones that only sign get no ballast. They had taken 27 GB.
- The case that `regions` excused is bug 10001 and no limit, so it now fails the run. The run on `5ee1ee30` still had the narrow excuse, and only counted those answers.
- The new recorder's judge allows `not_kept` after a meeting with release 0.2.0, since the fix for 9900 made that a rule.

## Not covered

- **Power cuts on real processes.** A kill keeps what was written and not synced, so only the simulator would notice a missing sync.
- **Slow links under faults.** The new recorder's links had no delay. The shorter opening beside a flood, and the early names of removals, were checked only for not changing an answer, and nothing shows how often they were used.
- **Scale.** The largest fleet had 36 daemons and about 15,000 facts. The brief's figures for 40,000 devices, 3 million facts and a flood of a million are measured elsewhere.
- **On the release's own build,** only `phones_full` and one fleet of the new recorder ran, and three of the failing seeds, which still fail. It differs from `4412dc37` only in the refusal for 10001. The parts marked "not run" did not run on that one either.
- Lying peers and wrong clocks on real processes, and the answers of release 0.2.0 itself.
- The bindings, the console, sshd, TLS, Bluetooth and the radios, beyond the tests in the part `bulletins`.
