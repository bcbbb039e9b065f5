# Fifteen failing seeds, and six planted bugs

Fifteen seeds of the simulator failed at `a4971332`, and none was traced. One was a real loss, four are one real stall, and in ten the judge of the design was wrong. The judge of the contract is unchanged.

| seeds | what it is |
| --- | --- |
| 930002888 | [Bug 1340](../bugs/bug-1340-a-failed-fill-of-the-second-copy.md), fixed |
| 885001071 `--wide-damage`, 912000334, 930001184, 930002233 | [Bug 1341](../bugs/bug-1341-a-name-that-nobody-can-fill.md), open. They still fail: the judges were not taught to excuse it |

## Where the judge was wrong

Each cause was read from the trace, with prints added to the library. Each new rule is as narrow as its cause.

| seeds | what happened | the old rule | the new rule |
| --- | --- | --- | --- |
| 930002215, 930003579, 930016959 | A shrunk room for strangers' orphans was full when they were named (limit D). Their enrollments, or those of the keys that had the room, came before the meeting ended | The bound is judged by what the two hold at the end | Or by what they held when the first orphan was named, if neither had a live enrollment of that key then. What the taker took from the giver counts towards the room |
| 930017465 | A quiet revocation's key was enrolled at its holder after that had said its last word | It is due once its key is enrolled | Unless neither side had that enrollment when the orphans were named |
| 930005202 | A worker declined a fact, the device answered, and six calls later the session took back the agreement on that subtree | An agreement ends in the call that declines | Or in that session's next call |
| 930015280 | A yes rested on the agreed slot of the key's first enrollment, which was cut off. That subtree then filled | Only a live enrollment's subtree can end an answer | For `enrolled_since`, so can any enrollment's of the key that is named |
| 930013326 | The witness had two chains. One lacked a second word, and the other had just come. The device named the second | A missing second word excuses `unconfirmed` | Also `enrolled_since`, whose truth is checked apart |
| 1899, and the fresh 1340000948 `--at-home` | A liar put a small enrollment behind a large fact in one group. Both were declined, and the enrollment was awaited | Only a fact that does not fit can be awaited | Or one that a liar sent behind it in the same message, within that subtree |
| 914000663, 1270000980 and the fresh 1340001421, all `--at-home` | The home had 5 or 10 bytes for names, and the disk was full or failed. A name was dropped, which raised the alarm, although the key was revoked by the end of that call | The alarm needs a key that stays unstored | With no room for even one name, any revocation that comes to a faulty disk may raise it |
| the fresh 1342000001 and 1342001373, `--at-home` | A full disk with no room for a name declined the revocations of more trusted keys than `named_keys`, so their sponsor's subtree was awaited whole | Only a revocation that came with a new enrollment counts towards that cap | If the alarm may be raised, so does one whose enrollment is held |
| 58 `--bulletins` | [Bug 1390](../bugs/bug-1390-a-crowded-teams-answer-lapses.md): a search gives up at `status_records` | That cap excuses nothing | It excuses `not_agreed` for a team with more admins and conflicts than `team_admins`, after more new facts than that |

That alarm with 5 bytes for names is needless, and we left it: with the usual caps it takes 6 MiB of names first.
[An independent check](changed-judges-checked.md) took that rule back, so its three seeds fail again as [bug 1560](../bugs/bug-1560-an-alarm-for-a-stored-revocation.md). It narrowed four others.

**One seed is traced, and still fails:** 277 with `--resuming`. The first disk took no write, so its home had a revocation only as unjudged, which counts once the key's enrollment is held. The log lost that enrollment, and then the second home was removed.
That is two lost files (limit C), and the contract's judge passes it. The other takes an unjudged record for a copy, since it does not read the records' kinds.

After all these changes, 2,500 fresh seeds from 1344000000 passed, and of 2,000 from 1343000000 with `--at-home` one failed. In 1343000626 a device refuses a roster while it awaits a whole subtree's revocations, with `team_admins` and `named_keys` at 1. It is not traced further.

## Four later seeds

An independent check traced these, with prints added to the library. It changed no judge, so they still fail. In none do `never_restored`, the note at rest or a briefing cause a wrong yes.
A fifth was [bug 1600](../bugs/bug-1600-a-notice-signed-as-a-subkey.md).

**1602000200, `--resuming`: the judge is wrong.** A phone joins with a fresh key, and is never killed, booted or harmed. In mid-meeting its coordinator has agreed on all revoked members and on its team, which is a [briefing](../decisions/early-answers.md).
It then says yes for its own key, on that coordinator's word. The trace has no revocation on its chain. `Record::replied` demands that every empty store has caught up, but line 6 of the contract asks that only of one that has lost its past. Only the judge of `--partial` knows of briefings.
A replacement should allow an early answer only to a fresh key that has lost nothing, after a meeting with a key above it, and only about members and its own team.

**1602000498, `--resuming`: the judge is wrong.** While its reads fail, a coordinator hears a replayed announcement. Its home of 322 bytes has no room for that, so it must catch up again, and rightly vouches for nothing in its next meeting. Its peer has just started, and so still refuses.
`check_agreed` takes the coordinator for confirmed. By the code, that is because the observer does not read a confirmed device's status again until its facts change or `has_new_status` is set. `may_keep_revocations` foresees this very loss, but does not set that.

**1602000002, `--resuming`: a real refusal, which needs a home with no room.** It has 1 byte for records and 3 for names. A coordinator is killed as it takes a revocation, and drops the name, which raises the alarm.
Under the alarm it has no room for announcements either, so it must catch up again. After the operator's word, all its peers are one admin or repeat her, so it stays unconfirmed about her, as in bug 17.
`refused_at_rest` excuses that after disk trouble (limit A), but does not count `has_dropped_names`, as the judge of meetings does. With the usual caps the home would first have to fill.
The trace says `resumed` at this device's starts, but it answered nothing: `has_agreements` takes the alarm's refusal for a sign of agreements.

**1604012068, `--partial`: a real refusal, and no small cap is needed.** A device with one folder has a disk error and then a power cut. Its home's label needs six records, and the next start finds four.
By the code, a label is written ahead of its records only when their sync has failed, so that the loss shows. The alarm follows as designed, much as in bug 992. This fleet has no operator to end it, and its judge allows for none.
Ending the alarm by itself could be a wrong yes, so it was left. It later proved to be bug 1620.

## The last 40,000 seeds

| run | code | failed |
| --- | --- | --- |
| 20,000 from 1604000000, `--partial` | `e72632dc` | 2: 1604004660 (bug 1600, fixed since) and 1604012068 |
| 20,000 from 1605000000 | `6f9ce921` | 9, below |

An independent check traced the nine, and changed no judge. No judge saw a wrong yes or a loss, but a run stops at its first failure. Caps were changed only in a scratch build, to find the causes.

**1605002796, 1605004062, 1605004536, 1605006881, 1605015120, 1605019554: the system, and a regression.** They are [bug 1620](../bugs/bug-1620-an-alarm-after-one-failed-sync.md).

**1605008927: the system, with very small caps.** It is no deadlock, and no `Apart` is sent. It fails in the same way at `a4971332`. Both sides remember one agreed span, and the leader queues two.
It asks about 1,150 questions, most of them after the last fact has crossed, and gets one span's answer 60 times. Only facts extend a meeting, so the idle timeout cuts it. It passes with either cap at its usual size (2,048 and 1,024), and the contract's judge passes it.
Whether those sweeps would have ended is not known.

**1605010528: bug 13, which the judge of the design does not see.** It fails in the same way at `a4971332`. The giver has two orphans, and may name one. A third device enrolls both keys at the taker just before that name comes, and at the giver just after.
The judge excuses the other only if neither side had its enrollment at the naming. The contract's judge passes it as limit D. The taker does end with the enrollment and without the revocation, so a yes on the third device's word can follow. It passes with the usual caps on an offer.

**1605015100: the system, a cost.** With `orphans_per_offer` at 1 the peer's offer is not whole, so the device makes an inquiry, for which it lists its dead keys. That takes 19,141 reads for 1,818 facts: all 38 samples of the stack were there.
The list is made again after a start or a fact that may change it, and the judge allows 20 reads for a stored fact in all. It passes with that cap at its usual 4,096, which a larger flood could pass too.
The seed passes at `a4971332`, but has other meetings there. The code of the list and of the inquiry has not changed since, so it is probably no regression.

## The six planted bugs

No seed caught these, because a second defence covers for each. So `found/last_defences.rs` has scenes in which one stands alone. They take a second.

| planted bug | what hid it | caught by |
| --- | --- | --- |
| `repair-skips-failed-read` | A read is tried five times, and the first passes over the log end the repair. The scene tries 50 moments; the first 16 were not enough | `NoFactLost` |
| `probe-needs-an-enrollment`, `full-subtree-not-probed` | The same revocations cross as orphans, unless there are too many | `RevocationsCross` |
| `full-subtree-not-surveyed` | The first probe names 256 keys. 150 keys did not show it, and 300 do | `RevocationsCross` |
| `cut-off-midway-untold` | The latest eight revocations are passed on anyway. Six later ones did not hide it, and nine do | `NoWitnessKnewBetter` |
| `revocation-declined-with-its-group` | **It was no bug any more:** the same call stores a revocation that was passed over. The plant now takes that away too, for a trusted key. A probe still fetches it, so only the judge of the design objects | `RevocationDeclined` |

We ran the six in a development build with all bugs planted. The other 58 were not run again.

## The seeds that were left

This section replaces what those above say still fails. [Bug 1560](../bugs/bug-1560-an-alarm-for-a-stored-revocation.md#the-fix) is fixed, and [bug 1341](../bugs/bug-1341-a-name-that-nobody-can-fill.md#two-histories) stays.

**1606001047 is no wrong yes.** An admin trusted a key when a peer sent its revocation. Another meeting then revoked her own sponsor, so the key was cut off when the message was read, and the revocation was left to the swap of orphans.
Her operator enrolled the key again before the acknowledgement went out, and the judge looked only at those two ends. Asked at that moment, the device refuses. With that one check skipped, the rest of the seed passed both judges, and she got the revocation later.

### Where the judges were wrong

Each change is a commit of its own, with its seed in `open_seeds.rs`. The workload is unchanged. **They still need an independent check.**

| seeds | the old rule | the new rule | limit |
| --- | --- | --- | --- |
| 1606001047 | A revocation is due if its key is trusted at the sending and at the acknowledgement | Unless the key was cut off after a call of that session in between. It is then due as an orphan | D |
| 1343000626 `--at-home`, 1640001276 | With no roster in force, a conflict at version 0 was not counted towards `team_admins` | It counts. This was a slip, and adds no excuse | |
| 1605010528 | An orphan may stay past a bound only if neither side had its enrollment at the naming | Or the taker got that after link-up, and never sent it or asked about the key | D |
| 1602000498 `--resuming` | A confirmed device's status is read again only when its facts change | Also after a failed read, if its home is small | A |
| 1602000002 `--resuming`, the contract's judge | A device may stay in doubt of its past after trouble with its disk | Or after it died with no room for a revocation's name | A |
| 277 `--resuming` | Any record in an unharmed home is a copy | After an earlier harm, an unjudged one is none if the log has no enrollment of its key | C |
| 1602000200 `--resuming`, 1640003300, the contract's judge | No empty store answers before it has caught up | A fresh key that has lost nothing may, about members, revoked keys and its own team. It must have met a key above it, and hold all that key's revocations of members | H, and line 6 |
| 1640003421 | An answer lapses only if what it rests on changes | An early one may also lapse as `not_caught_up`, if the device's own key is enrolled again or its team's roster falls back | H |
| 1642000706 `--resuming` | Only doubted keys take room for names | So do the names in its files that stand in for a damaged second copy | A |
| 1643000079, the contract's judge | No liar may end an answer | One may take back its own word, if that is the only meeting that counts | B |
| 1644001752 | A first witness leaves a subtree in doubt only if that is truly full | Or if it lies that it is. No witness from within it need confirm the device, and a second witness still clears the first | B |
| 1644008611 | A revocation that comes into force in a meeting is the peer's | Unless it waited in the home before that call. This one was from before a wipe | |
| 1646002413 | An orphan's room is judged at the naming and at the end | And at its sending | D |

The cause that was guessed above for 1602000498 was wrong. Having `may_keep_revocations` ask for the status changed nothing, since that replay gives it no key.

Five tests lost their marks as known issues, and keep their names and seeds. Eleven planted bugs near these rules were run again after the first eight changes, and each is still caught, within 42 seeds or by its scene:
`revocation-declined-with-its-group`, `full-disk-declines-revocations`, `doubted-key-trusted`, `caught-up-too-soon`, `unconfirmed-witness`, `orphans-not-named`, `refuses-everything-as-unconfirmed`, `second-home-not-read` and the three whose names begin with `home-`.

### Three costs that stay

**1605008927.** A sweep that moves no fact goes on from its first dropped task. With a queue of two it gains one roster at a time, and with one remembered span it asks again about all that lies behind: four passes and 20 agreements for each roster.
The trace shows it advancing by address, so it is slow and no loop. Dropping tasks by address would mend that, but a thief with a low address would then own the queue.

**1605015100.** One list of 903 dead keys takes 19,000 reads, which is 21 for each. The list is made anew when one of them is revoked, as happens whenever an inquiry finds something, and two lists pass the budget.
Patching the list in place is exact only up to 1,024 keys, where it is cheap anyway. So it would mend this seed and not the cost.

**1646003375.** A device with a full disk and a lost file of the home has 258 revocations that wait. A meeting tries them again, which verifies 520 signatures that no peer's bytes have paid for.
The judge allows for those that it sees come into force, and saw too few. Whether the try failed, or the judge missed them, is not traced.

### Fresh seeds

| run | code | failed |
| --- | --- | --- |
| 6,000 from 1640000000 | `e4c17e1a` | 3: 1640001276, 1640003300 and 1640003421, all in the table above |
| 2,000 from 1641000000, `--at-home` | with the fix, and the first eight rules but that for 1602000498 | 0 |
| 2,000 from 1642000000, `--resuming` | the same | 1: 1642000706, above |
| 8,000 from 1643000000 | the same | 2: 1643000079, above, and 1643003852, which is bug 1341 |
| 9,000 from 1644000000 | with the first nine rules | 3: 1644001752 and 1644008611, above, and 1644002187, which is bug 1341 |
| 2,400 from 1645000000, `--at-home` | with the first ten | 0 |
| 5,000 from 1646000000 | with those, and half of the next | 3: 1646002413 and 1646003375, above, and 1646004613, which is [bug 1640](../bugs/bug-1640-held-in-the-log-alone.md) |

So 12 of 34,400 failed, and no two of the judges' eight mistakes were alike. A longer run will find more. In both seeds of bug 1341 a damaged store was shown the revocation by a peer that is no member.

With the fix of bug 1640, 400 from 1647000000 passed, and so did 400 from 1648000000 with `--at-home`.
