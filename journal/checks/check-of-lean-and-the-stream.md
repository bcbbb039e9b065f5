# A check of lean devices, the stream, and revocations ahead of a commit

An independent check, by someone who wrote none of the three. It ran real daemons of a development build, on a machine that others had overloaded. So it says nothing about speed.

It found no loss. It found one wrong yes beside release 0.2.0 ([9900](../bugs/bug-9900-an-old-depot-keeps-a-removal-to-itself.md), open), an older wait that stopped nothing ([9901](../bugs/bug-9901-a-wait-for-the-whole-tree-stopped-nothing.md), fixed), and one needless alarm ([9902](../bugs/bug-9902-an-alarm-after-a-damaged-manifest.md), open).

## What is promised, and what was seen

[The new recorder](../../verification/checker/README.md#regions-and-backlogs) holds each answer against a whole twin of the device. Its tests falsify real records, to show that the judge can fail.

| promise | where | how it was tried | result |
| --- | --- | --- | --- |
| A partial device answers as a whole one would, or refuses | `cli.md` | Three fleets of 12 devices, with 409 faults. The first had lean devices alone, and the others all three mechanisms. Two phones met only other partial devices | Held in 73,466 answers, 27,005 of them by partial devices about other scopes |
| The same beside release 0.2.0 | `cli.md`, promise 2 | A scene, a fleet of 13, and `phones_mixed` | **Broken:** 9 of 4,200 answers about other scopes, and 5 of 2,881 answers. Bug 9900 |
| A conflict at the top is refused, and a revoked signer uncovers the next head | `trust.md`, promise 5 | A scene with a compaction, and the fleets' colliding versions | Held |
| No older roster answers for one that the device has lost or declined | `behaviour.md` 6, promise 6 | A phone loses a removal by a wipe or an old store, or has a full disk. It then meets only phones that lack it | Held |
| A phone that loses both folders answers again | promise 10, limit C | A new disk, and an old folder | Held |
| Another scope's subkey gets no yes | `cli.md` | By hand: questions, signed requests that carry the enrollment, an import of it, and `recipients` | Held. All were refused as `not_kept` |
| `compact` drops only what is cut off or replaced | `cli.md`, promise 1 | A scene and the fleets | Held |
| A stream changes no answer, and a complete meeting leaves no roster behind | `protocol.md`, promises 1 to 4 | Twelve streams of 20,000 facts in each of three runs. The link was cut or either side killed, while the sender revoked subkeys | Held |
| A revocation that is in force ahead of a commit is never forgotten, and is passed on | `api.md`, promises 3 and 4 | An import's sync was held for a second. After the first no, the device was killed, wiped, put back, or called by a third | Held, 12 times in each of three runs |
| The frozen promises, with the new lookups and caches | `frozen-promises.md` | The strict check's fleet, for 100 s | All held but B10 and B11, which only its scenes exercise |

The history checker ran `plain` with no violation, and the phones with and without full disks. Each of those two ended with a device that needed its operator. In one no whole witness was left ([2603](../bugs/bug-2603-no-witness-is-left.md)). In the other the device still doubted its witnesses' branch, as in [2602](../bugs/bug-2602-witnesses-of-one-branch-need-an-operator.md). `phones_mixed` did not hang.

**What the twin excuses.** In 43 answers the top version of a kept team was in conflict, and the device lacked a version below it, which no partial peer of another scope carries. It answered from its own facts, on an earlier witness's word. It would have said the same before lean devices.

## Refusals

These are the three fleets' questions for a roster just after a meeting, without those of revoked devices. Each device had a fault about every 10 s, the period was 20 s, and three in ten rosters were given a version that may collide. So the shares are far above a real fleet's.

| who | answered | refused | `not_kept` | `facts_missed` | `not_caught_up` | `no_room` | others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| whole | 1,858 | 13% | 0 | 74 | 98 | 29 | 69 |
| partial, a kept team | 1,228 | 16% | 0 | 90 | 61 | 22 | 69 |
| partial, another scope's team | 2,500 | 25% | 322 | 220 | 110 | 97 | 69 |

So other scopes cost eight points more than a kept team, all of it as `not_kept`, which a roster gets only for a conflict at the top. A phone never denies a removed member of another scope. It refuses, as the manual says.

**A cut stream wastes bytes.** The meetings that finished after a cut took 226 bytes for each new fact, and 177 without the stream. The rule allows a third more, and one window.

## The simulator

| build | seeds | failures |
| --- | --- | --- |
| lean devices alone | 1,500 of `--partial`, from 99000000 | none |
| all three mechanisms | 1,200 in all seven modes, from 99100000 | four, below |
| the same, with this check's fixes | 1,600 in all seven modes, from 99101200 | none. Seed 99101200 of `--behind` was stopped unfinished, in a meeting of a large backlog that was still moving |
| the same, with the judge of the gap narrowed | 100 of `--resuming`, from 99103000 | one, below |

| seed | cause | what was done |
| --- | --- | --- |
| 99100001 | Bug 9901 | Fixed |
| 99100127 `--wide-damage`, 99101145 `--resuming` | The file with the rosters' names was lost while the store was not confirmed. That now opens a gap, which the design's judge did not know. The contract's judge passed the first, and was not tried alone on the second | The judge takes harm to that file as a cause once it has then seen the store unconfirmed. The manual says it too |
| 99100503 `--behind` | Bug 9902, whose cause is not shown | Marked |
| 99103067 `--resuming` | The same alarm on a tiny home, after a wipe, a provisioning and kills. The contract's judge passes it under limit C, and the design's fails it. It also fails without this check's fixes | Noted under bug 9902, and not traced further |

Seeds 99100001, 99100127 and 99100503 were also run without the stream and without revocations ahead of a commit, and failed there too.

**[Bug 9601's corrections](../bugs/bug-9601-three-seeds-that-the-judges-misread.md)** are applied. Two of its seeds failed before and pass now. The third had changed its story, and passes either way.
With them, 19 planted bugs were tried in the development profile: those that the corrected checks had been the first to catch, and six near them. All were caught. Two came much later than [when they were planted](../decisions/contract-judge.md): `late-enrollment-counts-as-agreed` at seed 464, not 42, and `second-home-not-read` at 581, not 8. Nobody has compared that with the uncorrected judges on today's code.

## Judges that this check changed

- The history checker took the rosters that `compact` drops on a partial device for lost. It now excuses one beside a higher version by the same chain.
- The design's judge of the gap, as above.

## Not checked

- Meetings with release 0.1.0, and the announcement's filter beyond what the fleets happen to use.
- Lying peers on real processes, floods of invented teams, and a stream on a link that turns slow.
- Power cuts. A kill keeps what was written and not synced, so only the simulator shows that a revocation which goes ahead is synced first.
- The strict check's scenes, the handovers and the drills.
