# The fleet's 61 alarms

40,000 devices of `e4c17e1a` ran on 150 machines, and the lab reported 61 violations. An independent check traced them.

| alarms | whose fault | state |
| --- | --- | --- |
| 59 answers of six devices that "cannot have caught up" | the lab's: it forgot briefings when a machine rejoined | fixed |
| 2 meetings that brought too many revocations | the product's: [bug 1740](../bugs/bug-1740-a-second-round-renews-the-bound-on-orphans.md), which costs airtime | open |
| none, but it could hide some | the lab's: an abandoned call counted as a meeting | fixed |

None of the 61 is a wrong answer or a lost fact.

## The 59 answers

All six are new devices on machines that lost power. A briefing is kept in the store's manifest. But the lab's journal did not keep it, so a lab that rejoined took every new device for unbriefed.
The other explanation, that a power cut lets a device skip its briefing, would have broken promise 6. Times are seconds of the run.

| device | met its sponsor | answered before the cut | power cut | first alarm | alarms |
| --- | --- | --- | --- | --- | --- |
| d24852 | 118 | at 482 | 756 | 809 | 6 |
| d24009 | 356 | at 362 | 756 | 974 | 2 |
| d37395 | 799 | at 804 | 816 | 876 | 8 |
| d39746 | 355 | at 359 | 816 | 1,038 | 34 |
| d33591 | 611, 643 | held no revocation to be asked about | 816 | 895 | 2 |
| d37539 | five times, 140 to 616 | the same | 816 | 921 | 7 |

**Proved by the records.**

- Each had met its sponsor before the cut, and each alarm follows a meeting after the restart.
- Each answer was right. It was `untrusted`, for a key that the scenario had revoked, and whose revocation the device's feed had shown by then.
- Eleven other new devices on those machines had not met their sponsor, and met others after the cut. They held revocations, and answered after none of their 104 meetings with other machines, up to any with the sponsor.

**Proved on real processes.** `scripts/fleet-rehearsal` played six devices with the run's own programs, and cut the power of a machine with two new ones. One had met its sponsor.
It answered before and after the cut, and drew 8 such alarms. The other refused throughout. With the mended lab and the present program, the same scenario has no violation.

**Inferred.** That those meetings were the briefings: the stores were not kept, and no log line tells of one. Four of the six answered before the cut, so the cut was not what let them.
For d33591 and d37539 this rests on the meetings, the eleven and the rehearsal. Nor can it be seen afterwards that each peer after the restart was a witness, since the lab stopped at the first objection.

**The change.** The rule for answers is the same. The lab's journal now has each new device's stage, and the peers of its open meetings. A meeting that the cut interrupts counts as a briefing only if the peer is above the device,
and as catching up only if the device holds the world, flooded subtrees aside. Two simpler ways would have excused the very fault: to ask the device, or to take all for briefed.
`run/tests/rejoining.rs` has both sides. `no_meeting_with_a_teammate_excuses_its_answer` shows that an answer with no briefing on record is still blamed. No test was restated.

## The lab was also too lenient

A seventh device, d24475, had met its sponsor too, and answered 18 times after the cut with no alarm. Two calls to it had been given up while its machine started.
The lab served such calls late, heard nothing from the dialer, and assumed that the two had agreed on everything. A test shows that; that it happened to d24475 is inferred.
It now drops a call whose dialer has hung up.

So **on the 20 machines that rejoined, this run could miss an answer that no witness backed.** Each answer was still held against the device's facts. The eleven above are counted by their answers, and not by alarms.
One leniency stays: a meeting that has begun, and whose other side is not heard from, may have agreed on anything. That is the likely reason why d37395's last 18 answers drew no alarm: the lab closed a meeting of 0.8 s only after 22 s, which fits its timeout.

## The two meetings

| | d38818 | d7237 |
| --- | --- | --- |
| dialed, at | d38820, 705.5 | d7246, 1,353.3 |
| both are of this release, and keep | `r1` | `r2` |
| had held d0 revoked since | 493 | 1,202 |
| the peer's other meeting | 704.3 to 706.3, of 512 revocations | from 1,354.5; it learnt two revocations at 1,356.1 |
| facts received, by its log | 788 | 779 |
| orphans that the lab counted | 652 = 512 + 140. The peer got the other 136 after link-up | 759 = 512 + 247 |
| held from below d0 at the run's end | 4,096: 256 by each of 16 signers | 1,583: at most 256 by one |

They are no flood's. They are the world's old revocations of subkeys in the team of d0, which became orphans when that admin was revoked. The rooms of 256 and 4,096 held exactly.
No power cut had a part: d38818's came 110 s later, and it lost nothing then.

**Proved on real processes,** with the run's programs: a device that keeps `r1` dials a holder of 1,800 such orphans, which is handed another revocation a second into the meeting. The device took 1,019, and drew the same alarm.

**Inferred.** That the fleet's two meetings had a second round, since no messages were recorded. The feed of d7237 fits: 512 orphans, a batch of newer facts, and 256 more until the link went.

**A wrong guess.** The lab's 512 is older than the pages of orphans, so the check first blamed the lab. But the library states the same bound, and one of its tests asserts it.

## A check of the lab's two changes

Someone who wrote neither read them and their tests, and ran nothing. Both stand.

**`93f02798`: the old lab was wrong.** `resume` set every new device back to unbriefed, although its manifest keeps the briefing. For meetings that had ended, the lab now knows just what it would have known with no power cut.
No agreement is carried over, so each answer still needs a witness since the restart, and is held against the device's facts.

**For a meeting that was open at the cut, it is a little more lenient than it need be.** The peer is noted before the link is up. So an open call to a key above counts as a briefing even if that device was down, or was no witness. Without a cut, the dialer's lab demands at least a link.
Likewise, any open call to a peer that keeps as much counts as catching up, if the device already holds the world. Either could hide an early answer of that one device for the rest of the run, but no wrong verdict.
To note the peer at link-up would narrow both. No test has a call that never got a link.

**`ab35fd6e` is only stricter.** A dialer learns the port from the reply, so one that hung up before it had no meeting. One that gives up just after the look, or whose machine dies without closing the call, still counts as having agreed on anything.
