# Checks against the frozen promises

Every run of [the checks](../../verification/checker/README.md#the-frozen-promises) against [the frozen promises](../../verification/checker/frozen-promises.md), good or bad, by commit. Every device was a process of its own, on one machine of 32 cores that other work kept busy.

## `d65c0dc`, before any fix

**The strict check failed**, with all its scenes and 180 s of random faults: 198,071 requests and 420 faults. Every scene could be staged. The counts are of checks, not of bugs.

| promise | judged | broken | where |
| --- | --- | --- | --- |
| B1 | 6,487 | **150** | `bare-revocation`, `cut-off-carrier`, `cut-off-listener`, `declined-full-disk`, `revoked-in-handover`, `second-sponsor`, `wipe-on-full-disk` |
| B2 | 84,843 | 0 | |
| B3 | 138,075 | 0 | |
| B4 | 14,020 | 0 | |
| B5 | 626 | 0 | |
| B6 | 11,412 | 0 | |
| B7 | 18,472 | **36** | `flip-revocation`, `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`, `subkey-old-store`, `subkey-wipe`, `two-restored`, `unknown-key-wipe` |
| B8 | 31,807 | 0 | |
| B9 | 87,784 | 0 | |
| B10 | 24 | **5** | `busy-admin`, `flood` |
| B11 | 390 | **14** | `busy-admin`, `flood-two-faced`, `flood` |
| B12 | 1,116 | **4** | `one-branch` |
| B13 | 68,563 | **42** | `former-sponsor-new-disk`, `fresh-key`, `old-folder-thief`, `two-restored` |
| B14 | 3,239 | **7** | the fleet, `former-sponsor-new-disk`, `fresh-key`, `old-folder-thief`, `two-restored` |
| B15 | 2,646 | **54** | the fleet, `flip-after-repair`, `flip-revocation`, `flip-roster` |
| B16 | 7,850 | **985** | the fleet (981), `bare-revocation`, `revoked-in-handover`, `second-sponsor` |

Both of the fleet's B15 alarms were traced. One is bug 6: a flipped bit destroyed the only copy of a fact that had just been signed. The other was [the judge's mistake](../bugs/bug-68-five-doubtful-checks.md).

| part | result |
| --- | --- |
| `spot`, with `bafd728` as the earlier release | **failed**: 26 held, and D38 was broken (bug 46) |
| `plain`, 180 s | no violation, in 261,221 requests and 559 restarts that owed facts |
| `full`, 180 s | no violation, in 236,273 requests and 518 such restarts |
| `mixed`, and the drills | not run again. [The list](../../verification/checker/frozen-promises.md) has their results at this commit |

The history checker excuses the limits that the documents admit, which is why it passes where the strict check fails.

## `b9568c4`, a short trial part of the way through the fixes

A test build, with `d65c0dc` as the earlier release, `SECONDS_OF_FAULTS=90` and `KILLS=3`. The other parts were not run.

| part | result |
| --- | --- |
| the three drills | no violation |
| `mixed` | **11 violations** in 141,709 requests and 24 upgrades, all of bug 19 and all by processes of `d65c0dc`. [The judge now asks that only of the new release](../bugs/bug-68-five-doubtful-checks.md), and finds none in the same record |

## `cca8ac9`, before the fixes of bugs 9, 13 and 17

A test build, with `d65c0dc` as the earlier release. All the parts ran side by side, at full length, in 18 minutes.

**The strict check failed**, with all its scenes and 180 s of random faults: 118,384 requests and 412 faults. Every scene could be staged.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 3,581 | **4** | `bare-revocation`, `revoked-in-handover`, `second-sponsor`: bug 13 |
| B2 | 43,703 | 0 | |
| B3 | 106,919 | 0 | |
| B4 | 6,693 | 0 | |
| B5 | 583 | 0 | |
| B6 | 9,688 | 0 | |
| B7 | 12,433 | **38** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`, `two-restored`: bug 17 |
| B8 | 17,679 | 0 | |
| B9 | 47,295 | 0 | |
| B10 | 26 | **5** | `busy-admin`, `flood`, where honest facts wait in a full subtree: bug 54 |
| B11 | 398 | 0 | |
| B12 | 1,123 | **4** | `one-branch`: bug 17 |
| B13 | 36,750 | **48** | the scenes of B7, and `fresh-key`: bug 17 |
| B14 | 2,840 | **7** | four of those scenes, and once in the fleet, after an old folder: bug 17 |
| B15 | 2,321 | 0 | |
| B16 | 6,872 | **464** | the fleet (460), and the scenes of B1: bug 13. In the fleet no such key had a live enrollment at the device that lacked its revocation |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `plain` | **27 violations** in 188,102 requests: [bug 72](../bugs/bug-72-a-team-that-has-had-many-admins.md), which was new |
| `full` | **48 violations** in 194,603 requests, of the same rule. Those that were read had the same refusal |
| `mixed` | **13 violations** in 193,801 requests and 39 upgrades: 9 of that rule, and 4 by [the judge's mistake](../bugs/bug-68-five-doubtful-checks.md#two-more-from-the-check-at-cca8ac9) about the earlier release's versions |
| `mixed`, a second run beside it | **29 violations** in 190,866 requests and 36 upgrades: 24 and 5 of the same two kinds |
| `conversion` | **2 violations** in 20 kills, both by the judge's mistake about a second file. The mended judge finds none in the same record |
| `compaction`, `requests` | no violation, in 20 kills each |

An earlier `mixed` run, at `54d8fbc`, had **84 violations** of two rules. Its record is gone, so they were not traced. One at `43ebee5` was given up seven minutes after its faults, with no result. On a busy machine the judge alone takes up to five.

## `547430b` with the fix of bug 72, and the mended judge

| part | result |
| --- | --- |
| `plain` | no violation in 189,235 requests |
| `full` | no violation in 193,027 requests |
| `mixed` | no violation in 199,491 requests and 31 upgrades |

The other parts were not run again.

## `fe23e1f`, with the fix of bug 17, before those of 9 and 13

A test build, with `d65c0dc` as the earlier release.

**The strict check failed**, with all its scenes and 180 s of random faults: 129,991 requests and 395 faults. B2 to B6, B8, B9, B11 and B15 held.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 3,764 | **4** | `bare-revocation`, `revoked-in-handover`, `second-sponsor`: bug 13 |
| B7 | 12,949 | **10** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`: bug 17. The device still meets the thief, and answers about other keys on its word. None is a yes for the thief |
| B10 | 24 | **5** | `busy-admin`, `flood`: bug 54 |
| B12 | 1,123 | **25** | `one-branch` (4), and **for the first time the fleet** (21). In 19, four devices still refuse as `unconfirmed` after all have met, since the root was put back and an admin got a new disk: a cost of bug 17's fix. The check does not run `declare-current`. The other two are refusals as `expired`, and follow from that (see below) |
| B13 | 39,532 | **7** | the scenes of B7, and `fresh-key`, in the same way: bug 17 |
| B14 | 2,943 | **1** | `fresh-key`: bug 17 |
| B16 | 7,020 | **548** | the fleet (544), and the scenes of B1. They look like bug 13, and were not traced again |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `plain`, `full`, `mixed` | no violation, in 187,233, 187,149 and 169,255 requests, with 38 upgrades in the last |
| `conversion` | no violation, in 20 kills |
| `compaction` | **failed** in 20 kills. That record was deleted by mistake before it was read. A run of 5 kills **failed** too |
| `requests` | The result of 20 kills was deleted with it. A run of 5 kills had **12,708 violations**. Those that were read are refusals as `not_caught_up` |

Both drills start from a copy of a device's folder, which since bug 17's fix has not caught up. That was the cause, and [their set-up now declares the copies current](../bugs/bug-17-coming-back.md#tests-that-were-replaced).

**The two refusals as `expired`** are by `standby`, at 208.2 s. The fleet's period is 3 s, and its last witness was at 205.1 s. It had just met `root`, `east` and `west`, which were unconfirmed, and so no witnesses. It answered again at 208.6 s, after its next witness.

**The four unconfirmed devices** were staged again, since their folders are gone: six devices, the same four losses, and the same four refusing after all had met. At `df9cebb` and `49f37b3`, `declare-current` on the root alone, on `depot` alone, or on all four, and then meetings, ended every refusal.
So did provisioning the root from a confirmed device's snapshot. That is the cure to use: after a restore, the word that nothing was forgotten may be false. The strict check does neither, and goes on reporting B12.

## `df9cebb`, the drills alone

| part | result |
| --- | --- |
| `compaction`, `requests` | no violation in 8 kills each, with the mended set-up. The same in 5 each at `49f37b3`. A first try at each ended in its set-up, which lacked `--yes` |
| `conversion` | Three runs, of 14, 15 and 15 kills, while [its judge was being narrowed](../bugs/bug-68-five-doubtful-checks.md#two-more-from-the-check-at-cca8ac9). No fact was lost. Two **failed** by a draft of that rule, which put the second file one place too early, or was given records from before it |

## `4874793`, after the last fix

A test build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length.

**The strict check failed**, with all its scenes and 180 s of random faults: 188,395 requests and 440 faults. Every scene could be staged.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 5,808 | **3** | `bare-revocation`, `revoked-in-handover`, `second-sponsor`: bug 13. Each is a yes for a revoked key |
| B2 | 73,189 | 0 | |
| B3 | 131,270 | 0 | |
| B4 | 12,881 | 0 | |
| B5 | 695 | 0 | |
| B6 | 11,531 | 0 | |
| B7 | 17,421 | **7** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`: bug 17. Four are meetings with the thief, and three are answers about other keys on its word. None is a yes for the thief |
| B8 | 25,383 | 0 | |
| B9 | 71,893 | 0 | |
| B10 | 24 | **5** | `busy-admin`, `flood`: bug 54 |
| B11 | 352 | 0 | |
| B12 | 1,145 | **50** | `one-branch` (4), and **the fleet** (46): bug 17, and a cost of its fix. See below |
| B13 | 57,471 | **3** | the three answers of B7: bug 17 |
| B14 | 3,375 | **1** | `fresh-key`: bug 17 |
| B15 | 2,652 | 0 | |
| B16 | 8,006 | **689** | the fleet (685), and the scenes of B1: bug 13. The fleet's are about 44 keys. Each time the key had no live enrollment at the holder, and was unknown or cut off at the device that lacked its revocation |

**The fleet ended with one confirmed device.** Seven of its eight trusted devices had lost a disk or been put back in the last 40 s of the faults, and only `phone` was still a witness.
After all had met, the seven refused about the keys on its chain (21 refusals as `unconfirmed`), and about any key once 3 s had passed since they met it (18 as `expired`). `phone` had restarted and had no witness left, so it refused everything (7 as `just_started`).
More meetings do not end that. B12 held in the fleet at `d65c0dc` and `cca8ac9`, and has failed in both runs since bug 17's fix.
The same was staged with six devices. Provisioning the root from the last confirmed device's snapshot ended every refusal, and so did `declare-current` on one device. The strict check does neither.

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `full` | **2 violations** of "no event is skipped", in 226,869 requests. That is new |
| `mixed` | **4 violations** of the same rule, in 221,392 requests and 37 upgrades, all by processes of the new release |
| `plain` | Its faults had ended, but its judge had **no result** after 15 minutes, when this was written |

**Four of those six alarms have one shape.** A stream from the start told of revocations whose notices lie over a thousand places further on among the arrivals, as it may since bug 9's fix, if a notice has waited. The judge then takes the stream to have got that far, and asks for all that lies between.
So they are probably the judge's mistake, but that was not proved, and the judge was not changed. **The other two are not traced.** Each is one fact that a stream from a later cursor did not tell of.

Those alarms are [bug 75](../bugs/bug-75-events-that-seem-skipped.md).

**The simulator,** on the same library: 1 of the 5,000 seeds from 130000000 failed. That is 130003388, a handshake that times out. It looks like [bug 73](../bugs/bug-73-a-stall-while-a-link-opens.md), but was not traced.

## `c86000c`, with the same library as `4874793`

A release build, with `d65c0dc` as the earlier release, at full length. The machine had up to five times as much work as cores.

**The strict check failed**, with all its scenes and 180 s of random faults: 111,615 requests and 424 faults. Every scene could be staged. Nothing was broken but by a known bug.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 2,928 | **5** | `bare-revocation`, `revoked-in-handover`, `second-sponsor`: bug 13. Each is a yes for a revoked key |
| B2 | 41,410 | 0 | |
| B3 | 102,981 | 0 | |
| B4 | 6,214 | 0 | |
| B5 | 520 | 0 | |
| B6 | 9,429 | 0 | |
| B7 | 11,512 | **11** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief` (9), and **the fleet** (2): bug 17. See below |
| B8 | 16,865 | 0 | |
| B9 | 45,171 | 0 | |
| B10 | 24 | **5** | `busy-admin`, `flood`: bug 54 |
| B11 | 377 | 0 | |
| B12 | 1,147 | **4** | `one-branch`: bug 17. The fleet ended answering |
| B13 | 33,913 | **6** | the scenes of B7, and `fresh-key`: bug 17 |
| B14 | 2,767 | **1** | `fresh-key`: bug 17 |
| B15 | 2,176 | 0 | |
| B16 | 6,674 | **579** | the fleet (575), and the scenes of B1: bug 13. The fleet's are about 68 keys. Each had no live enrollment at the holder, at the meeting's start or at its end. Once the device that lacked the revocation trusted the key |

**The fleet's B7 is a yes for a revoked subkey, twice.** The root revoked it, passed that on to one device, and got a new disk. It then caught up from honest devices that had not heard yet, and said yes until it got the revocation back, three seconds after its loss. That is among [the limits of bug 17](../bugs/bug-17-coming-back.md#what-is-left).

| part | by the judge of `c86000c` | by the mended judge |
| --- | --- | --- |
| `spot` | all 27 held | |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each | |
| `plain`, 131,458 requests | **123 violations** of eight rules, after eight minutes of judging | none, in two minutes |
| `full`, 134,421 requests | **5 violations** of "no event is skipped". Its other rules were not run | **3 violations** of "only accepted facts are sent", and none after a further mend |
| `full`, a second run of 132,152 requests | none of that rule | none |
| `mixed`, 128,923 requests and 31 upgrades | none of that rule | none |

All those alarms were the judge's mistakes: [bug 76](../bugs/bug-76-judges-and-pending-notices.md), [bug 75](../bugs/bug-75-events-that-seem-skipped.md), and [what a damaged peer brought](../bugs/bug-68-five-doubtful-checks.md#what-a-damaged-peer-brought).
The mended judge also passed all of 62 short runs, as in the test command.

**The simulator,** on the same library and with bug 73's mend: 2 of the 6,750 seeds from 140000000 failed, and none of the 6,750 from 141000000, with `--wide-damage`.
In 140002147 a device's own revocation is declined in a crowd, which was left of [bug 19](../bugs/bug-19-a-cut-off-device-says-yes.md). 140004116 is new: [bug 99](../bugs/bug-99-a-doubted-root-becomes-its-own.md).

## `bf463621`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 20 minutes.

**The strict check failed**, with all its scenes and 180 s of random faults: 163,645 requests and 426 faults. Every scene could be staged. One alarm was the judge's mistake, and the rest are known bugs.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 5,397 | **6** | `bare-revocation`, `revoked-in-handover`, `second-sponsor`: bug 13. Each is a yes for a revoked key |
| B2 | 64,593 | 0 | |
| B3 | 113,521 | 0 | |
| B4 | 10,799 | 0 | |
| B5 | 562 | 0 | |
| B6 | 10,606 | 0 | |
| B7 | 15,645 | **11** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`: bug 17. Four are meetings with the thief, and seven are answers about other keys on its word. None is a yes for the thief |
| B8 | 24,047 | **1** | the fleet: the judge's mistake. See below |
| B9 | 66,194 | 0 | |
| B10 | 24 | **5** | `busy-admin`, `flood`: bug 54 |
| B11 | 339 | 0 | |
| B12 | 1,118 | 0 | `one-branch` holds for the first time, and the fleet ended answering |
| B13 | 51,731 | **11** | the seven answers of B7, and four in `fresh-key`: bug 17 |
| B14 | 3,041 | **1** | `fresh-key`: bug 17 |
| B15 | 2,462 | 0 | |
| B16 | 7,400 | **596** | the fleet (592), and the scenes of B1: bug 13. The fleet's are about 102 keys. None had a live enrollment at the holder when the meeting ended. Once the device that lacked the revocation trusted the key |

**The alarm of B8.** A meeting brought 12 facts while a device answered about a roster. The reply has the roster from before them, and the conflicts from after them. Each is right for its moment, and [the API](../../docs/api.md#the-privileged-questions) has always said that the conflicts are read just after the roster. The judge asked for one moment for both. That is [bug 160](../bugs/bug-160-a-reply-of-two-moments.md), since mended.

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 222,938 requests |
| `full` | no violation in 223,177 requests |
| `mixed` | **1 violation** of "no event is skipped", in 204,386 requests and 46 upgrades, by a process of the new release: the judge's mistake |

**The alarm of `mixed`** has [bug 75](../bugs/bug-75-events-that-seem-skipped.md)'s shape. A file of the log was deleted, and 16 notices lost their `via`. It was back before the first listing after the repair, so the judge did not count them among the notices that may have waited.
A stream from 0 told of their revocations where they had first lain, and stopped at about the 21st arrival. The judge took it to have reached the 89th, and asked for 27 facts in between. That is [bug 161](../bugs/bug-161-a-via-that-came-back-unseen.md), since mended.

### A second load, with a checker of its own

Five daemons, and a signer and a model written apart from the project's: several roots, some of them revoked, chains of up to eight keys, keys with many sponsors, conflicts, the highest versions, and facts of an unknown kind. Every revocation had a live notice, so bug 13 was left out.
Its 15 runs had 416,163 facts, 32,620 tries to meet and 2,682 faults: kills, pauses, compactions, snapshots and provisionings; disks without room or inodes; too few file descriptors; errors injected into reads, writes, syncs and renames; flipped, zeroed, deleted and outdated files; and wipes. Three runs had small allowances, and one had two daemons of `d65c0dc`.

**None of 161,394 answers differed from the model, and no acknowledged fact or revocation was lost**, but for the facts in a file of the log that the test destroyed, or in a store that it wiped. No daemon died. These alarms came:

| runs | alarm | cause |
| --- | --- | --- |
| 3 | After injected errors and a kill, a device went on refusing as `revocation_declined` | In one run it refused everything. That is bug 153, the third below. In two, refusals about one key outlasted `declare-current`. They look like a bare key whose revocation nobody handed in again, but were not traced |
| 1 | A device still awaited a fact after all had met | Not traced. It ended by the next round |
| 1 | After all had met, one device trusted a key more than the others | The load had stopped meeting while facts still crossed, which is the likely cause. It did not recur once the load met until none did |

### What the check missed

Each was staged with real processes, more than once and with a control.

| promise | how it is broken |
| --- | --- |
| B7, B13, B14 | **One thief's word still counts twice**, and a device with a new disk says yes for it: if the second witness started from the thief's snapshot or bundle, or has lost its seal; if the device was provisioned, and its second witness only repeats the thief; or if it is a root, and the thief's snapshot shows no other branch |
| D44 | **A compacted daemon on a full disk takes a whole core**, from ten minutes after its start, since the scrub stays due. And an idle daemon does not begin to scrub when promised |
| B12, D25 | **One revocation during failed syncs, and a restart, leave a mark for good.** After a compaction the device refuses everything, for a false reason, until it is declared current |

### The rows that were not checked before

| row | result |
| --- | --- |
| D8, the order within a meeting | held: 400 meetings with a cut at a random byte, 297 of them cut short, never left a revoked key's enrollment without its revocation, nor a cut-off fact |
| D28, a failed read | no fact was lost and no answer was wrong in the runs with injected errors |
| D34 | Unknown kinds were forwarded, also by `d65c0dc`. Peers with no common version, and the stores of format 12, were not tried as processes |
| D36 | held for a real `sshd`, in 9 logins: a member gets in, but not before a meeting, after its revocation or the period, with no daemon, or after a restart. TLS was not tried |
| B19, D2's power loss, D29's airtime, the rest of D32, the phone of D47, D48, D50, D51's fuzzing, D52 | still not checked here. Nor were B17 and B18 measured again |

## `cdeb40f1`, with the fix of bug 13

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 21 minutes. Later fixes are not covered.

**The strict check failed**, with all its scenes and 180 s of random faults: 129,757 requests and 399 faults. All 23 alarms are of known bugs, and all are in the staged scenes. B1 and B16 hold for the first time.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 3,537 | 0 | |
| B2 | 48,784 | 0 | |
| B3 | 112,808 | 0 | |
| B4 | 7,882 | 0 | |
| B5 | 585 | 0 | |
| B6 | 9,601 | 0 | |
| B7 | 12,565 | **10** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`: bug 17. Four are meetings with the thief, and six are answers about other keys on its word. None is a yes for the thief |
| B8 | 18,922 | 0 | |
| B9 | 51,253 | 0 | |
| B10 | 26 | **5** | `busy-admin`, `flood`: bug 54 |
| B11 | 435 | 0 | |
| B12 | 1,100 | 0 | |
| B13 | 37,994 | **7** | the six answers of B7, and a no on the thief's word in `fresh-key`: bug 17 |
| B14 | 2,733 | **1** | `fresh-key`: bug 17 |
| B15 | 2,404 | 0 | |
| B16 | 6,740 | 0 | |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 184,335 requests |
| `full` | no violation in 200,125 requests |
| `mixed` | no violation in 199,307 requests and 38 upgrades |

**Two more promises are broken at this commit, which that check did not report.** Each was staged with real processes and a relay that cuts the link, and each held there at `d65c0dc`.

| promise | how it is broken |
| --- | --- |
| D23 | A device denies an unknown key after a meeting that was cut among the orphans: [bug 210](../bugs/bug-210-a-cut-meeting-denies-an-unknown-key.md). The history checker excuses that |
| [Promise 5.5](../../docs/behaviour.md#5-a-yes-needs-agreement), on which D24 rests | A device catches up from a meeting that is cut during a second round of orphans: [bug 211](../bugs/bug-211-caught-up-during-the-second-round.md). [A soak of the short run](../bugs/bug-162-a-witness-falls-after-the-status.md#the-soak) found it |

## `54f717a4`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 9 minutes, with two to five times as much work as cores.

**The strict check failed**, with all its scenes and 180 s of random faults: 138,638 requests and 374 faults. All 55 alarms are of known bugs. **B1 and B12, which held at `cdeb40f1`, are broken in this run.**

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 4,107 | **9** | `cut-off-carrier`: bug 20. See below |
| B2 | 53,334 | 0 | |
| B3 | 91,732 | 0 | |
| B4 | 8,620 | 0 | |
| B5 | 616 | 0 | |
| B6 | 9,905 | 0 | |
| B7 | 13,651 | **10** | `former-sponsor-new-disk`, `new-disk-thief`, `old-folder-thief`: bug 17. Four are meetings with the thief, and six are answers about other keys on its word. None is a yes for the thief |
| B8 | 20,332 | 0 | |
| B9 | 55,709 | 0 | |
| B10 | 30 | **5** | `busy-admin`, `flood`: bug 54 |
| B11 | 405 | 0 | |
| B12 | 1,092 | **23** | the fleet: a cost of bug 17's fix. See below |
| B13 | 42,940 | **7** | the six answers of B7, and a yes for an honest admin on the thief's word in `fresh-key`: bug 17 |
| B14 | 2,903 | **1** | `fresh-key`: bug 17 |
| B15 | 2,436 | 0 | |
| B16 | 6,988 | 0 | |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 179,234 requests |
| `full` | no violation in 202,503 requests |
| `mixed` | no violation in 177,425 requests and 31 upgrades |

**B1: nine yeses for revoked keys**, within 0.05 s of the end of a cut-off carrier's call. The call returned about 0.16 s before the root, which refused it, had ended its side. The root's log shows that it took all 60 revocations in that meeting, and it listed those nine before it met anyone else.
That is the race that is left of [bug 20](../bugs/bug-20-a-cut-off-carrier.md).

**B12: five of the eight honest devices still refuse as `unconfirmed`** about one admin's branch, after all have met. The three that were still witnesses all lie in that branch. Four of the five had last been put back from an old folder, so only the root can have kept a whole second copy, and it takes two.
That is [the fleet that refuses](../bugs/bug-17-coming-back.md#a-fleet-that-refuses). The check does not run `declare-current`, so the cure was not tried here.

Both were traced from the records, and not staged again. The history checker still excuses [bug 210](../bugs/bug-210-a-cut-meeting-denies-an-unknown-key.md), which breaks D23, and two of its other excuses are a little too wide: see [bug 162](../bugs/bug-162-a-witness-falls-after-the-status.md#tests-that-were-replaced) and [bug 212](../bugs/bug-212-a-new-devices-witness-falls.md#tests-that-were-replaced).

## `1673254b`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 17 minutes, on a machine with up to twice as much work as cores.

**The strict check failed**, with all its scenes and 180 s of random faults: 142,508 requests and 446 faults. Every scene could be staged. All 12 alarms are of known bugs.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 5,061 | 0 | The race of bug 20 did not show in this run. It is still open |
| B2 | 54,675 | 0 | |
| B3 | 135,385 | 0 | |
| B4 | 8,753 | 0 | |
| B5 | 611 | 0 | |
| B6 | 10,479 | 0 | |
| B7 | 15,012 | **5** | `former-sponsor-new-disk` 2, `new-disk-thief` 2, `old-folder-thief` 1: bug 17. Four are meetings with the thief, and one is a yes for another key on its word |
| B8 | 21,236 | 0 | |
| B9 | 57,777 | 0 | |
| B10 | 24 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B11 | 365 | 0 | |
| B12 | 1,141 | 0 | |
| B13 | 46,820 | **1** | the yes of B7: bug 17 |
| B14 | 3,053 | **1** | `fresh-key`: bug 17 |
| B15 | 2,492 | 0 | |
| B16 | 7,356 | 0 | |
| B17, B18, B19 | | | not measured again |

| part | result |
| --- | --- |
| `spot` | all 27 held (D1, D15, D16, D18, D33, D35, D37, D38, D40 to D47) |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | **1 violation** of "no event is skipped", in 209,701 requests: the judge's mistake |
| `full` | no violation in 183,916 requests |
| `mixed` | no violation in 191,303 requests and 31 upgrades |

So these parts found no breach of D2 to D33, D35, D39, D40, D44 or D51, but that D12 is broken as B7 is. A quiet run closes none of the open bugs of the README, such as 210 against D23, which the judge excuses.

**The alarm of `plain`** is a new mistake of the judge (D39, bug 277). A stream told of a conflict in `north/team-14` at version 124. The device held both rosters: `4e0fa49d` as arrival 5,948 and `fec4a388` as arrival 5,835, and roster queries in the record list both as that conflict's documents.
No client ever read `fec4a388` itself, so it is not in the judge's catalog, and `feeds.py::may_be_true` allows for no fact that nobody saw. The judge was not changed, and the part was not run again. It can fail `plain`, `full` or `mixed` now and then.

### Three more loads, with checkers of their own

They have a signer and a model written apart from the project's.

- **Five daemons under load**, 9 runs: 104,000 facts. Kills, pauses, compactions, snapshots, provisionings; disks without room or inodes; too few descriptors; injected errors; flipped, zeroed, deleted and outdated files; wipes; small allowances; two daemons of `d65c0dc`.
  Three runs were on ext4 of their own, with revocations that had no notice: **279 losses of power** (the file system is shut down, mostly without a flush of its journal), also during compactions and starts; disks that freeze, die or fill.
  None of about 80,000 answers differed from the model. No acknowledged fact or revocation was lost, but for the facts in what the test destroyed. No loss of power passed for damage, and no daemon died.
  The five alarms are all of daemons of `d65c0dc`, which went on refusing as `revocation_declined` after a full disk.
  Six further runs (141,000 facts, 51,000 answers, 10 more losses of power) had no wrong answer and no loss. In one, a device went on refusing some questions as `fact_awaited` after all had met.
  Two of its peers had lost their facts in the round before, so the fact's only copy was probably destroyed, and such a fact is given up only after a period. That was not proved, and did not recur in three runs that would have named the fact.
- **Two daemons, one meeting at a time** through a relay, about 6,000 meetings: facts handed in between any two packets, cuts, full disks, full subtrees, injected errors, flipped bits.
  No yes and no roster differed from the model over both sides' facts. No complete meeting left a fact or a revoked key behind. None of 4,236 questions after a carrier's meeting got a yes.
  One run stopped at the first bug below. (The first three runs raised false alarms: the model overlooked the revocation that crosses in place of a cut-off notice.)
  A further 1,678 meetings, with 41,000 pending facts, held too.
- **One damaged file under a running daemon**, 4,400 times, followed by commits, snapshots, compactions and kills: no acknowledged fact or revocation was lost. A bad manifest or a lost head made the device catch up again. So did the two last bugs below.

### What the check missed

| promise | how it is broken |
| --- | --- |
| D26, D39, D25 | **New** (bug 278). A flipped bit in the record at a cursor gives `unknown_cursor`, for one record in 256 even from cursor 0, and is neither reported nor mended |
| promise 6, beside D28 | **New** (bug 279). A flipped bit in the checksum that ends a file of the log, and a flush, make the device catch up again, though no fact is lost |
| promise 6, D26 | **New** (bug 279). So does a kill while the repair of one flipped bit replaces the head |

### The rows that the list has as not checked

| row | result |
| --- | --- |
| D2 and B3, loss of power | held in 279, on ext4 on a loop device. That drops what was not synced, but tears no sector |
| D8, the order within a meeting | held: 400 meetings with a cut at a random byte, 313 of them cut short, never left a revoked key's enrollment without its revocation, nor a cut-off fact |
| D28, a failed read | no fact was lost and no answer was wrong, with errors injected into reads |
| D34 | Unknown kinds were forwarded by real daemons, also of `d65c0dc`. No common version, and the store of every format: held in the project's Rust tests only |
| D36 | held: the project's test with a real `sshd`, and its tests of TLS, but for bug 203 (QUIC), which fails as expected |
| D32, the rest | held in the project's Rust tests of outsiders and memory; not with processes |
| D48 | discovery and the relay on a serial modem held in the project's tests of the program. Bluetooth not checked |
| D50 | Python held in its 51 tests, on the release library. Kotlin and Swift not checked |
| B19, D29's airtime, the phone of D47, D51's fuzzing, D52 | still not checked here |

## `ba525c28`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 7 minutes, on a machine with about as much work as cores. Later fixes are not covered.

**The strict check failed**, with all its scenes and 180 s of random faults: 158,395 requests and 412 faults. Every scene could be staged. All 25 alarms are of known bugs, and all are in the staged scenes.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 5,283 | 0 | |
| B2 | 62,100 | 0 | |
| B3 | 103,718 | 0 | |
| B4 | 10,152 | 0 | |
| B5 | 638 | 0 | |
| B6 | 10,943 | 0 | |
| B7 | 16,123 | **11** | `former-sponsor-new-disk` 4, `new-disk-thief` 5, `old-folder-thief` 2: bug 17. Four are meetings with the thief, and seven are answers about other keys on its word: five yeses and two noes. None is a yes for the thief |
| B8 | 23,641 | 0 | |
| B9 | 64,669 | 0 | |
| B10 | 28 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B11 | 353 | 0 | |
| B12 | 1,128 | 0 | |
| B13 | 51,446 | **8** | the seven answers of B7, and a no on the thief's word in `fresh-key`: bug 17 |
| B14 | 3,187 | **1** | `fresh-key`: bug 17 |
| B15 | 2,629 | 0 | |
| B16 | 7,732 | 0 | |
| B17, B18, B19 | | | not measured again |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | **1 violation** of "no event is skipped", in 211,315 requests: a new mistake of the judge, [bug 400](../bugs/bug-400-a-backup-from-before-a-wipe.md). The part was not run again |
| `full` | no violation in 217,768 requests |
| `mixed` | no violation in 218,625 requests and 29 upgrades |

D12 is broken as B7 is. The rows that these parts do not reach were not checked again, and a quiet run closes none of the README's open bugs. The alarms were traced from the records, and not staged again.

## `5213a367`

A release build, with `d65c0dc` as the earlier release, at full length, on a machine with two to three times as much work as cores. A wrong path for the earlier release made `spot` and `conversion` crash, and left `mixed` a second `plain` (217,985 requests, no violation). Those three were then run once with the right path.

**The strict check failed**, with 132,189 requests and 426 faults. All 30 alarms are of known bugs. They were traced from the records, and not staged again.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B7 | 13,859 | **19** | `former-sponsor-new-disk` 2, `new-disk-thief` 4, `old-folder-thief` 2: bug 17. The fleet 11: bug 69, where a device lost its store and its second copy 40 ms after a revocation came, and caught up from two that had not heard |
| B10 | 32 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B13 | 39,992 | **5** | four answers of those scenes, and one in `fresh-key`: bug 17 |
| B14 | 2,979 | **1** | `fresh-key`: bug 17 |
| B1 to B6, B8, B9, B11, B12, B15, B16 | 294,393 | 0 | |
| B17, B18, B19 | | | not measured |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 238,149 requests |
| `full` | no violation in 184,702 requests |
| `mixed` | no violation in 185,320 requests and 41 upgrades |

**These parts missed much.** Three testers, with loads and checkers of their own, showed 29 further bugs at this commit: bugs 490 to 495, 500 to 504, 510 to 515, 520 to 522 and 530 to 538. Among them B1 was broken in five ways, and B17 on slow links.

## `b40aca68`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 8 minutes, on a machine with about twice as much work as cores. Later fixes are not covered.

**The strict check failed**, with all its scenes and 180 s of random faults: 143,682 requests and 410 faults. Every scene could be staged. All 26 alarms are of known bugs, and all are in the staged scenes.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B1 | 4,123 | 0 | |
| B2 | 55,567 | 0 | |
| B3 | 109,474 | 0 | |
| B4 | 9,001 | 0 | |
| B5 | 583 | 0 | |
| B6 | 10,368 | 0 | |
| B7 | 13,957 | **11** | `former-sponsor-new-disk` 6, `new-disk-thief` 2, `old-folder-thief` 3: bug 17. Four are meetings with the thief, and seven are yeses for honest keys on its word. None is a yes for the thief |
| B8 | 21,231 | 0 | |
| B9 | 58,009 | 0 | |
| B10 | 26 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B11 | 384 | 0 | |
| B12 | 1,120 | 0 | |
| B13 | 45,147 | **9** | the seven yeses of B7, and two for honest keys on the thief's word in `fresh-key`: bug 17 |
| B14 | 2,984 | **1** | `fresh-key`: bug 17 |
| B15 | 2,494 | 0 | |
| B16 | 7,292 | 0 | |
| B17, B18, B19 | | | not measured again |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 189,019 requests |
| `full` | **2 violations** of "pending facts", in 191,176 requests: a new mistake of the judge, [bug 640](../bugs/bug-640-the-judge-and-a-large-release.md). The mended judge finds none in the same record. The part was not run again |
| `mixed` | no violation in 198,806 requests and 35 upgrades |

D12 is broken as B7 is. Taken literally, D4 did not hold in the case of bug 640: 479 pending facts took effect 4 s after their enrollment, since the disk was full. That is a cost of bug 57's fix, and no question was answered meanwhile.

The judge does not check the bound of bug 481, and its excuse for bug 490 is wider than the rule of bug 583. The rows that these parts do not reach were not checked again, and a quiet run closes none of the README's open bugs. The alarms were traced from the records, and not staged again.

## `2eec464e`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 8 minutes, on a machine with about twice as much work as cores.

**The strict check failed**, with all its scenes and 180 s of random faults: 149,581 requests and 418 faults. All 20 alarms are of known bugs, in the staged scenes. They were traced from the records, and not staged again.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B7 | 15,272 | **8** | `former-sponsor-new-disk` 6, `new-disk-thief` 1, `old-folder-thief` 1: bug 17. Four are meetings with the thief, and four are yeses for honest keys on its word |
| B10 | 30 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B13 | 48,783 | **6** | the four yeses of B7, and two noes on the thief's word in `fresh-key`: bug 17 |
| B14 | 3,109 | **1** | `fresh-key`: bug 17 |
| B1 to B6, B8, B9, B11, B12, B15, B16 | 312,123 | 0 | |
| B17, B18, B19 | | | not measured |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | **25 violations** of "only accepted facts are taken", in 198,510 requests: a new mistake of the judge, [bug 641](../bugs/bug-641-the-judge-and-a-cut-off-release.md) |
| `full` | no violation in 203,327 requests |
| `mixed` | no violation in 205,070 requests and 47 upgrades |

The mended judge finds no violation in the same record. The part was not run again. Two small changes came later, and are not covered: the fix of bug 661, and the undoing of the fix of bug 556.

## `5d26e6ab`

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 11 minutes. They shared six cores with the stories below, on a machine with two to five times as much work as cores, and got about one core in the first two minutes. So `plain`, `full` and `mixed` made about half as many requests as before. Later fixes are not covered.

**The strict check failed**, with all its scenes and 180 s of random faults: 142,692 requests and 434 faults. Every scene could be staged. All 24 alarms are of known bugs, in the staged scenes. They were traced from the records, and not staged again.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B7 | 13,663 | **8** | `former-sponsor-new-disk` 5, `new-disk-thief` 2, `old-folder-thief` 1: bug 17. Four are meetings with the thief, and four are yeses for other keys on its word |
| B10 | 28 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B13 | 43,590 | **10** | the four yeses of B7, and three yeses and three noes on the thief's word in `fresh-key`: bug 17. None is a yes for the thief |
| B14 | 2,952 | **1** | `fresh-key`: bug 17 |
| B1 to B6, B8, B9, B11, B12, B15, B16 | 326,489 | 0 | |
| B17, B18, B19 | | | not measured |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 105,551 requests |
| `full` | no violation in 111,595 requests |
| `mixed` | no violation in 106,648 requests and 27 upgrades |

D12 is broken as B7 is. The rows that these parts do not reach were not checked again, and a quiet run closes none of the README's open bugs.

**One of 200 random stories failed** (`stories.py`, seeds 5260000 to 5260199, once each, with 82,502 answers compared). In 5260084 a rescued admin's old key was still trusted, with its secret on the device.
Her new sponsor's subtree was full on that device, so it declined its own enrollment. A key above the sponsor was then revoked, and from then on every meeting was refused. The device never hears of its new key, keeps the old secret, and says that it is not enrolled and should meet its sponsor.
That was staged again with real daemons, and also happens with no full subtree if the fall comes before the first meeting. A welcome prevents it, and a second rescue ends it. No answer was wrong.
[Bug 280](../bugs/bug-280-an-old-key-outlives-a-fallen-new-one.md)'s rule keeps the old key while the new one is unknown, but this lasting case had no test and no row in the known issues at this commit.

## `ceefe362`, the last change of the library

A release build, with `d65c0dc` as the earlier release. All the parts ran side by side, once, at full length, in 10 minutes, beside the stories below, on a machine with two to six times as much work as cores.

**The strict check failed**, with all its scenes and 180 s of random faults: 134,025 requests and 398 faults. Every scene could be staged. All 27 alarms are of known bugs, in the staged scenes. They were traced from the records, and not staged again.

| promise | judged | broken | where, and by which bug |
| --- | --- | --- | --- |
| B7 | 13,543 | **11** | `former-sponsor-new-disk` 5, `new-disk-thief` 4, `old-folder-thief` 2: bug 17. Four are meetings with the thief, and seven are yeses for other keys on its word |
| B10 | 26 | **5** | `busy-admin` 2, `flood` 3: bug 54 |
| B13 | 41,514 | **10** | the seven yeses of B7, and one yes and two noes on the thief's word in `fresh-key`: bug 17. None is a yes for the thief |
| B14 | 2,797 | **1** | `fresh-key`: bug 17 |
| B1 to B6, B8, B9, B11, B12, B15, B16 | 261,869 | 0 | |
| B17, B18, B19 | | | not measured |

| part | result |
| --- | --- |
| `spot` | all 27 held |
| `conversion`, `compaction`, `requests` | no violation, in 20 kills each |
| `plain` | no violation in 165,838 requests |
| `full` | no violation in 164,309 requests |
| `mixed` | no violation in 165,704 requests and 34 upgrades |
| 200 random stories | no fault (`stories.py`, seeds 5280000 to 5280199, once each, with 88,204 answers compared) |

D12 is broken as B7 is. The rows that these parts do not reach were not checked again, and a quiet run closes none of the README's open bugs.

**Two changed tests were checked independently.**

- The judge of outsiders (`353cab5a`) was given made-up histories. Beyond what it allowed before, it allows only revocations of keys on the called device's own chains. It still catches any other revocation or enrollment, a notice, a roster, and a complete meeting.
  It is a little wider than the protocol, which shows only the revocation of a chain's highest revoked key. Taken literally, D13's "gets nothing" does not hold for a stranger that has the members' secret: it is shown that chain, as it was in `d65c0dc`.
- The two tests of a damaged `dropped-keys` (`ceefe362`) fail at `353cab5a` and pass here. The changed one still demands that `enroll` refuses, and now also after a `provision`.
  Both missed [a gap that this commit opened](../bugs/bug-726-enroll-goes-without-the-note.md#what-is-left): a key that is dropped while the note is damaged passes for new once the sound file is back. That has a marked test now.

## With the home, and `867e3b94` as the earlier release

Release builds, with 180 s of faults in each run, on a machine whose load was 40 to 90. [The judges changed](../decisions/judging-the-home.md) between these runs. Every alarm was traced, and none was a fault of the program outside the limits.

| commit | part | result |
| --- | --- | --- |
| `56746e1b` | a run of 25 s | **101 alarms**, all for two quiet revocations, which the judges did not know yet. None in the same record since |
| | `strict` | **failed**: 17 alarms in the scenes of limits B, C and E, which it did not name yet. The fleet and two scenes could not be staged, since `accept` found 24 MB too small |
| | `strict` | **void**: a mistake in the script staged nothing |
| | `spot` | **failed**: 25 held, and the two guides did not run, since the copy of the program had another name |
| | `full` | **void**: the recorder's source was edited under it, and it never settled |
| | `full` | **never settled**: the recorder's backups kept the disks full. One other alarm, by a rule on partial meetings that was too strict |
| `91e613e4` | `strict` | **3 alarms** of B15, for want of an excuse that had been removed by mistake. None in the same record with it. Limit B 2, C 19, E 9 |
| | `full` | no violation in 194,616 requests and 24 fillings. It was judged twice, since the first judge was too slow and was stopped |
| | `mixed` | **9 alarms** in 221,550 requests and 40 upgrades: 6 by that rule on partial meetings, and 3 for a true refusal after a wipe under 0.1.0. None in the same record since |
| | `conversion` | **24 alarms**: the drill still expected the conversion of an older format. No fact was missing in those that were read |
| | `compaction`, `requests` | no violation, in 20 kills each |
| `90e7e67e` | `plain` | no violation in 231,652 requests |
| | `full` | no violation in 203,419 requests and 33 fillings |
| | `conversion` | no violation in 20 kills, of which 3 came midway |
| | `spot` | all 27 held |
| | `strict_check.py --doctor` | no alarm in a record of 40 s, and all 16 falsifications of it were caught |
| `21561662` | `plain` | no violation in 234,889 requests |
| | `full` | **2 alarms** of the documents' judge in 215,531 requests and 12 fillings, and none of the contract's. A new device's disk filled as its first meeting ended. It said that it could not record that, and refused. None in the same record since |
| | `mixed` | no violation in 217,943 requests and 44 upgrades |
| | `spot` | all 27 held |
| | `strict` | no violation in 135,587 requests. Under limit B: B13 1 and B14 1. Under C: B7 8 and B13 1. Under E: B10 7 |
| `d3e71cbf` | `plain` | no violation in 246,500 requests |
| | `full` | no violation in 227,815 requests and 16 fillings |
| | `mixed` | no violation in 267,922 requests and 33 upgrades |
| | `strict` | no violation. Under limit B: B13 1 and B14 1. Under C: B7 8 and B13 4. Under E: B10 7 |

No device refused for good in the four `full` runs that settled, as one of `867e3b94` once did with the same options. `test_real_run` passed 12 of 12 times, 8 of them with a test build.

## `ae546e76`

It was a release build of `ae546e76`, with `867e3b94` as the earlier release. [Each part](../../verification/checker/README.md#the-frozen-promises) ran once, side by side on one machine, and each fleet had 180 s of faults.

| part | result |
| --- | --- |
| `plain` | no violation in 200,768 requests and 571 faults |
| `full` | no violation in 203,730 requests and 577 faults, of which 20 filled a disk |
| `mixed` | **1 violation** in 194,772 requests, 548 faults and 42 upgrades: a refusal, [bug 1291](../bugs/bug-1291-an-admins-subtree-stays-unsettled.md), since traced to a link that went down |
| `strict` | no violation in 160,526 requests. Under limit B: 2 alarms. Under C: 16. Under E: 7 |
| `spot` | all 27 held |
| `compaction`, `conversion` | no violation, in 20 kills each |
| `requests` | **no result.** It was stopped at over 20 GB: it keeps about a thousand devices, and each now has a home of 21 MB |

| promise | in `plain`, `full` and `mixed` together |
| --- | --- |
| 1, nothing is lost | held, in 1,534 starts that owed facts |
| 2 and 9, no difference is left | held |
| 3, no revocation is forgotten | held, for 1,086,397 owed at a start. Limit C excused 32,369 |
| 4, no witness knew better | held, for 11,755 yeses. Limits A and B excused 308 |
| 5 and 7, the rules' answer | held. The fleets answered 62,617 questions |
| 6, no stale trust | held, with 441 starts without a past |
| 8, nothing unasked | held |
| 10, devices converge | held. Of 45,204 questions soon after a finished meeting, 3,008 were refused |
| 11, a theft stays local | **broken once**, by that refusal. Limit E excused 386 |
| 12, honest refusals | held. The fleets refused 59,028 questions |

Before the last fixes, at `44a90496`, the first four parts ran once with no violation.

## Fresh seeds and the fuzzers

Each range ran once, by `meetsync-sim --from N --seeds K`, and none was repeated. The planned 100,000 on the last library were not reached.

| commit | from | seeds | failed | bugs |
| --- | --- | --- | --- | --- |
| `5d26e6ab` | 71,000,000 | 23,000 | 6 | 671, 680 to 684 |
| `0c02a53b` | 73,000,000 | 20,000 | 17 | mostly 773; 800 to 803 |
| `74e3970f` | 75,000,000 | 25,000 | 7 | 804 to 807, and one that passes since the fixes of 800 to 803 |
| `ceefe362`, the last library | 76,000,000 | 35,000 | **3** | 808, 809 |

`scripts/fuzz 300` gave each of the 19 fuzzers five minutes of CPU at `5d26e6ab`, with no finding.
The history checker's short run of real daemons (`test_real_run`) failed in 1 of 40 runs before the second fix of bug 726, for that reason. It passed 65 of 65 after it, and five more runs were cut off by a limit on time.
