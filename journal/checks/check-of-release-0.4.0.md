# The check of release 0.4.0

An independent check, by someone who wrote none of the product, ran every part of `scripts/check-promises` once, and held the records against each promise.
The program was an optimised build of `c467e5f7`, beside the real programs of 0.1.0, 0.2.0 and 0.3.0. No part was repeated on the same build, and no judge was changed. The parts ran side by side on a shared machine of 32 cores with a load of 40 to 150, so they say nothing about speed.

**The product changed after that commit,** by `3972fa7e`, `97b1850d` and `551d4e9c`. Only [four parts](#four-parts-on-the-corrected-program) ran again, once each, on `551d4e9c`. Everything else on this page is of `c467e5f7`. No part has run on any later change, such as `0285b55c`.

## The result

**The release does not keep every promise, and `scripts/check-promises` does not pass.** Of its 19 parts, 11 passed and 8 failed. No record shows a new loss or a new wrong answer. None shows an acknowledged fact lost, or a yes for a key whose revocation the device held, outside the limits.

- **Nine answers about a team were wrong,** by the open bugs [11600](../bugs/bug-11600-a-removal-whose-holder-never-sees-the-conflict.md) and [9900](../bugs/bug-9900-an-old-depot-keeps-a-removal-to-itself.md). Five of them allowed a removed member.
- **Three fleets needed an operator** for a device that had lost only its store ([2603](../bugs/bug-2603-no-witness-is-left.md), [2602](../bugs/bug-2602-witnesses-of-one-branch-need-an-operator.md)).
- **Three refusals were needless.** Two are [10000](../bugs/bug-10000-a-thief-poses-as-an-old-peer.md). The third is what is left of [2604](../bugs/bug-2604-a-new-admin-on-a-partial-device.md), which counted as fixed.
- **The checker itself has two mistakes.** One judge rejects a refusal that the manual demands, and a recorder crashes if it makes a copy on a full disk.

## The parts

| part | result | answers | refusals | faults | cause |
| --- | --- | --- | --- | --- | --- |
| `strict` | **failed,** only under limits | 63,076 | | 422 | B, C and E, all in the scenes that stage them |
| `strict_phones` | passed | 21,251 | | 307 | |
| `plain` | **failed** | 17,746 | 18,657 | 503 | The judge's mistake, in 2 refusals |
| `full` | **failed** | 9,525 | 5,826 | 227 | The recorder crashed |
| `ballast` | **failed** | 27,899 | 16,511 | 586 | The judge's mistake, in 3 refusals |
| `mixed` | passed | 21,604 | 16,720 | 521 | |
| `previous` | passed | 19,007 | 18,298 | 511 | |
| `phones_full` | passed | 8,343 | 23,889 | 522 | |
| `phones_mixed` | **failed** | 5,920 | 25,515 | 568 | An operator by 2603, and then 2602. 2 refusals by 10000 |
| `phones_previous` | **failed** | 7,684 | 24,881 | 536 | An operator by 2603, and then 2602. 1 refusal by 2604. The judge's mistake, in 2 refusals |
| `handovers` | **failed** | 3,116 | 20,118 | 375 | 2 answers by 9900. An operator by 2603, and then 2602. Two handovers completed |
| `regions` | **failed** | 75,091 | | 397 | 7 answers by 11600, in the mixed fleet. The other fleet and all scenes passed |
| `bulletins` | passed | | | | 1,333 tests, none skipped. 36 of them are marked, and failed as expected |
| `partial` | passed | | | | 40 tests |
| `spot` | passed | | | | 27 checks |
| `dialing` | passed | | | | |
| `conversion` | passed | | | 20 | |
| `compaction` | passed | | | 19 | |
| `requests` | passed | | | 20 | 7,832 yeses, and none twice for one request |

The nine fleets of the history checker sent 1,383,742 requests under 4,349 faults. They answered 120,844 questions, and refused 170,415, mostly on devices that had just started, lost their stores or been revoked. Of the 68,596 questions that followed a finished meeting with a witness, they refused 1,484.

### What the records show of each failure

- **11600.** A team's versions 9 and 11 were in conflict. Version 10 was signed after one of the versions 11, so it was not the team's latest. Two whole devices got the conflict at 11 from a phone, lacked version 10, and answered from version 8. Within 1.2 s they gave that roster three times, and four yeses for members that version 10 does not list.
- **9900.** A phone met a device of 0.2.0 that held a team's version 6, which lists nobody. Just afterwards it met a new whole device that lacked that version. On that witness's word it gave version 5, and allowed one of its members.
- **2603 and 2602.** In each of the three fleets, no confirmed device was left when the faults ended. One device was provisioned. It could confirm no other whole device, so a second one was provisioned too.
- **10000.** A phone refused twice about other scopes' teams. Its witness was a phone that had met release 0.2.0 a tenth of a second before.
- **2604.** A phone of this release met a whole witness, and then got four new devices of an admin from phones that keep less. It refused as `not_agreed` to deny a key for a team that lists that admin. The judge labels the refusal as that bug. It was seen once, and was not staged.
- **The judge's mistake.** In all seven refusals, a device awaited a roster whose only copy a wipe, a restore or damage had destroyed. A rival of the same version was in force. [The manual](../../docs/behaviour.md#lost-rosters) says that such a device refuses unless a higher version is in force, and promise 10 names the case. But `lacks_later_roster` in `contract/awaited.py` still allows the refusal only for a roster above the version in force.
- **The recorder's crash.** `read_from_a_copy` in `record/daemon.py` copied a device's folder onto the disk that the recorder had filled. That ended the run early. All 32 findings say that a device never settled, and the judges found nothing else in the record. So `full` does not show that a fleet converges after full disks. `ballast` and `phones_full` do.

## Daemons that dial by themselves

The recorder `unattended` is no part of the script, and shares no code with it. It ran once on `c467e5f7`, with 36 upgraded daemons. It judged 87,277 answers under 196 faults, 31 of them full disks. Nothing broke, and the fleet converged.

## Four parts on the corrected program

These ran on an optimised build of `551d4e9c`, with that commit's judges, at a load of about 25. They show no loss and no wrong answer outside the limits. The faults are drawn at random, so a part that passed here does not show that its earlier failure is mended.

| part | result | answers | refusals | faults | cause |
| --- | --- | --- | --- | --- | --- |
| `strict` | **failed,** only under limits | 82,754 | | 428 | B, C and E in scenes. The judge also counts four answers of the fleet under limit C, which were not looked at singly |
| `plain` | passed | 23,964 | 17,257 | 543 | |
| `phones_previous` | passed | 9,637 | 26,785 | 567 | Two devices needed an operator, under limit C |
| `handovers` | **failed** | 10,163 | 12,338 | 282 | The recorder crashed as in `full`, so no device settled. Seven handovers had completed |

In `handovers` the judge also rejects the reason of one refusal, `witness_untrusted`. That device ran release 0.2.0. Its witness was a visitor whose standing changed at that moment, and the record has no meeting of the two in that run of the device. It was not traced further.

## Stores and peers of earlier releases

A script outside the repository had each of the real programs 0.1.0, 0.2.0 and 0.3.0 build a network of four whole devices, and with the last two also a phone. Each store had 4,000 to 8,000 facts, with removals, a conflict, revoked keys and a revoked admin. Two daemons of each network were killed and the others stopped, and this release then opened their folders.

- **All 14 stores opened whole.** They had formats 14, 15 and 16. Each had every fact byte for byte, the same digests, and was still confirmed. After meeting, each gave the same 240 answers as before. Formats 12 and 13 have no released program, and were not tried.
- **Release 0.3.0 got complete meetings,** whichever side dialed. About 300 facts crossed each way, and both sides then had the same digests and answers.
- **Each earlier release refused format 17,** and changed no file. An `export` took one depot back to each, with the same accepted facts.

One check of that script failed, and was wrong: it demanded that a phone gives all the answers of a whole device. The phone refused as `not_kept` about another scope's conflict and about keys that it does not keep, as the manual says. It did so with peers of either release, and gave no other answer than the whole device.

## The promises

The rows are those of a list that was made from the brief and the manual of release 0.3.0. The B rows are the brief's sentences and the standing promises, under other numbers than the strict check's. The P rows are [the twelve promises](../../docs/promises.md), and the D rows are the manual's other claims.

**Held** means that a judge checked it in the records. **Held in tests** means that only staged tests of real processes showed it, which are the project's own. Those were matched to the rows by their names, and may cover only a part of a row. "Marked" names a bug whose test failed as expected in this run. A row that held can still have [an open bug](../../README.md#known-issues) that no part reached.

| row | subject | result |
| --- | --- | --- |
| B1 | Who meets a carrier reaches the same verdict | Held in 5,888 checks. **Broken** by 13 and 2353, marked |
| B2 | Equal sets give equal answers | Held |
| B3, B4, B5 | The cost of a meeting and of a revocation, at 3 million facts | Not exercised |
| B6 | Floods and twin rosters | No verdict was split. **Broken** under limit E, in 8 of 38 checks. The floods were far below a million facts |
| B7, P1 | Acknowledged facts last, byte for byte | Held, after kills. No power was cut in the fleets |
| B8 | A spoiled fact is never used | Held for 17,569 |
| B9, P2 | A complete meeting leaves no difference | Held for 9,485 sides |
| B10, P3 | A revocation is never forgotten | **Broken** under limit C, 11 times in scenes. Held otherwise |
| B11, P5 | The highest roster wins | Held for the facts that a device had. **Broken** by 11600 and 9900, and by 12800 and 2652, marked |
| B12 | A conflict is flagged | Flagged. **Broken** by 11600, since an earlier version than the previous one came into force |
| B13 | No answer without a meeting in the period | Held |
| B14 | 40,000 devices | Not exercised |
| B15 | Written in Rust | Held, by reading |
| B16 | Faults cost time, never a right answer | Held in the records. **Broken** by 2353, marked |
| B17, P6 | An old or empty disk catches up first | **Broken** under limits B and C, 9 times in scenes. Held otherwise |
| B18 | Confirmed data is never lost | Held, but for only copies that the recorder destroyed. **Broken** by 81, marked |
| P4 | No yes rests on a witness that knew better | Held for 27,672 yeses |
| P7 | No flood changes an answer, or grows without bound | Held. **Broken** by 1508, marked |
| P8 | No tool acts unasked | Held |
| P9 | Revocations cross | Held |
| P10 | Devices converge | **Broken** by 2602 and 2603. Five fleets of the history checker converged. Three of those needed an operator first, under limit C |
| P11 | A theft stays local | **Broken** by 10000 and 2604, with no thief involved, and by 2605, marked |
| P12 | Refusals are honest | Held in the records. **Broken** by 756 and 10401, marked |
| D1 to D6 | The rules of verdicts, and pending facts | Held. No clock was set, and no root revoked |
| D7 to D10 | What complete, partial and cut meetings bring | Held |
| D11 to D14 | When a device refuses, and what an answer rests on | Held |
| D15 to D17 | Catching up, and independent witnesses | Held, but for the scenes under limits B and C |
| D18 | A new device answers after one meeting | Held. Not exercised beside a large backlog |
| D19 | What a restart costs | Held |
| D20 | Lost and declined rosters | Held. The wait now outlasts the period |
| D21 | A partial device answers as a whole one, or refuses | **Broken** by 9900. Held in the other records |
| D22 | What a partial device passes on, and changing `keep` | Held. Changing `keep` held in tests |
| D23 | Who signs bulletins, and their dates | Held. The keys that they list were not judged |
| D24 | `news_within` | Held in tests |
| D25, D26 | Damage is reported and repaired | Held in 286 repairs. The daily reading was not exercised |
| D27 | A full disk | Held. A week's growth was not exercised |
| D28, D29 | Allowances | Held. A raise held in tests |
| D30 | `compact` | Held in 345 compactions, and in the drill |
| D31, D32, D33 | Times beside a flood, and at 3 million facts | Not exercised |
| D34 | How soon news crosses | Held. The slowest took 1.8 s over two hops |
| D35 | Many callers | Held in tests with 500. **Broken** by 2353 and 2354, marked |
| D36 | The radio's budget | The metered cap and waking held in tests. The budget was not exercised |
| D37 | Outsiders | Held for strangers' calls and 1,814 replays. No captured bytes were examined |
| D38 | No input causes a panic | Held for spoiled facts and cut links. No peer lied. **Broken** by 59, marked |
| D39 | Peers of earlier releases | Held between whole devices. **Broken** with phones by 9900 and 10000, and by 7102 and 10403, marked |
| D40, D41 | Converting a store, and going back | Held for formats 14 to 16. **Broken** by 284 and 3302, marked |
| D42 to D45 | Acknowledgements, batches, arrivals and events | Held |
| D46 | Questions never wait for large requests | Not exercised. Bug 13313, marked, is a related wait |
| D47 | Lists say what they lack | Held in tests. **Broken** by 11914, marked |
| D48, D49 | Guards on signing, and revoking in any state | Held in tests |
| D50 | The socket, the lock and the metrics | Held. `openapi.json` was not compared |
| D51, D52 | Signed requests | Held |
| D53 | Facts that a request carries | Not exercised by itself |
| D54 | `must_disconnect` | Held in tests |
| D55, D56 | sshd and TLS | Not exercised |
| D57 | `recipients` | Held in tests |
| D58 to D60 | The library and the bindings | Not exercised |
| D61 | Datagrams | Held |
| D62 | The modem | Held in tests, with a mock |
| D63, D64 | Exit codes, and asking first | Held |
| D65 | `import` | Held in tests |
| D66 | Exports and snapshots | Held |
| D67 | `provision` | Held in tests |
| D68 | `audit` | Held in 523 audits |
| D69 | `enroll-all` and `revoke-all` | Held in tests |
| D70 | `join` and `rescue` | Held in tests. **Broken** by 5104, marked |
| D71 | Earlier keys | Held in tests |
| D72 | A rescue | Held in tests. **Broken** by 11419, marked |
| D73 | Handovers | Held in two handovers, and in tests. **Broken** by 81 and 82, marked |
| D74 | Flags for conflicts and undone edits | Held in tests. **Broken** by 569, marked |
| D75 | `reach`, `roster history` and `fleet` | Held in tests. **Broken** by 11915, marked |
| D76 | The console | Its secret and expiry held in tests. The phone's code was not exercised |
| D77 | A wipe forgets no revocation | Held |
| D78 | Changing `never_restored` | Held in tests. **Broken** by 4300 and 13303, marked |
| D79 | The daemon's exit codes and checks | Held in tests |
| D80 | The printed commands | Held for the README's 12 lines and the guide's 299. The bindings' examples were not exercised |

The test that counts for bug 13 is marked with the number 481. That bug's file says that the case now belongs to bug 13.

The same check read the README's guarantees against the open bugs. Four of the five lacked exceptions, and `46efa248` adds those.

## Not covered

- Power cuts, lying peers and wrong clocks in the fleets. A kill keeps what was written and not synced.
- Scale. No fleet had more than a few dozen daemons.
- Nobody else has checked the causes above. Most fleets lost their last witness well before the end, and checked few answers from then on.
