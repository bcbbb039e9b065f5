# A ration for a signer's new facts

**There is no ration.** One was built and measured. It meets the target against a flood that one device holds, and makes matters worse against a thief who spreads the flood. [The patch](ration.patch) has it, with its tests and the program that made the figures in virtual time. It applies to 55a69388.

## The problem

A flood that fits its allowance reaches every device, and [takes much of the airtime](live-thief.md) meanwhile: 32% in the benchmark's row `airtime`. The target was 5%.
A ration may never split a verdict, nor delay an honest revocation or removal.

## The design

It has no new message and no file. The listener, which leads the search, simply does not ask about what it puts off. That span is then not agreed, so it can give no yes, and the meeting is partial.

| question | answer | why |
| --- | --- | --- |
| What is rationed? | One **class** of one signer's own items: its devices, its subkeys, the marks of either, or its notices | A whole subtree holds honest rosters. This way a tablet cannot ration its team, nor an admin her region |
| When? | If the class's growth here and the difference just found exceed the ration, 8,192. An eighth of that is restored each day, by the uptime | It is above a surge of 5,000, and 1,024 a day are 5% of the fleet's facts. Counting the difference stops a large flood before any has crossed |
| What never waits? | Rosters, admins, whatever a root signs, and the two devices' own teams. Nothing waits if either device is no witness yet | Any roster may be a removal, and catching up needs a complete meeting |
| And revocations? | Both sides ask about every key that they trust below that signer, as beside a full subtree | Only the receiver knows which revocations matter |
| How does it end? | One meeting in 64, drawn by the salt, moves a slice | No clock or restart can freeze that |

## Measurements

Real processes, the row `airtime`, seed 1, one run each, on four cores at a load of 160 to 250. One device starts with 40,000 junk facts.

| | no ration | ration |
| --- | --- | --- |
| the thief's share | 31.6% | **2.9%** |
| honest facts delivered, of a quiet fleet's | 94.6% | 99.3% |
| members refused; unknown keys refused | 0; 8.9% | 0; 8.9% |

The rest is from virtual time, with one seed. Twelve devices each have 7.5 meetings an hour, of up to 3 s on the standard link, and sign 20,000 facts a day. A quiet fleet moves 9.1 MB in 6 hours and 50.3 in 32, and refuses nothing.
A share is what the links carry beyond that. Denials of an unknown key are counted from hour 24 on, since the first meetings allow them until then.

| a stolen team admin | ration | MB | share; in the last quarter | junk held | meetings not complete | denials refused |
| --- | --- | --- | --- | --- | --- | --- |
| gives one device 13,333 revoked keys; 32 h | none | 121 | 58%; 1% | all in 7.1 h | 10% | 0 |
| | 8,192 | 58 | **13%; 6%** | 12% | 16% | 8%: that device's |
| gives 800 such keys to another device every 8 minutes, 25,000 in all; 32 h | none | 193 | 74%; 0% | all in 10.7 h | 30% | 0 |
| | 8,192 | 151 | **67%; 54%** | 32% | **98%** | **93%** |
| the same with 50,000 keys that are not revoked; 8 h | none | 124 | 90%; 90% | 98% | 90% | |
| | 8,192 | 72 | 83%; 83% | 20% | 88% | |
| signs 20,000 rosters; 6 h | 8,192 | 31 | 70%; 0% | all in 4.4 h | 19% | |
| spreads 13,333 revoked keys over eight admins of her making; 6 h | 8,192 | 75 | 88%; 86% | 74% | 51% | |

The shares for 8 hours assume a quiet 12.3 MB. In every run of 32 hours an honest revocation inside the flooded team took 17.6 minutes to reach a device, as in the quiet fleet.

| honest work | no ration | 8,192 | 1,024 |
| --- | --- | --- | --- |
| 5,000 enrollments in an hour by an admin: everywhere after | 1.7 h | 1.7 h, and the same bytes | 21% held after 6 h |
| the same by a coordinator | 1.7 h | 1.7 h | |
| one device signs 3,400 subkeys a day, ten times the busiest team's; 12 h | 21.7 MB, all meetings complete | the same | |
| the fleet signs 200,000 facts a day for 2 hours: everywhere after | 2.9 h | 2.9 h | |
| 20,000 enrollments at once | 4.7 h | **10% held after 32 h,** and their holder refuses every denial | |

## Why it lost

1. **A thief who spreads the flood turns a cost of hours into one without end.** Each device takes another part until its ration is used up. From then on any two differ, every meeting searches and probes again, and nearly none is complete. After a day the fleet denies no unknown key, and no gap closes early. Without a ration the same flood is over in 11 hours, and nothing is refused.
2. **The thief can evade it.** Rosters must pass, since a stolen admin can sign any number that look like removals. Puppets pass too, unless their sponsor's whole subtree is put off, with its honest rosters.
3. **Not delaying revocations is dear.** Each side names every key that it trusts there, in every meeting. Beside the 20,000 honest enrollments the fleet moved 41 MB more than a quiet one, about what the whole surge takes, and delivered a tenth.
4. **Above the ration, an honest surge takes weeks.**

It wins only against a runaway signer at one place. Revoking that key does better.

## Variants, and wrong guesses

| variant | result |
| --- | --- |
| A slice of about 32 items in every meeting | Of the 5,000 enrollments, with a ration of 1,024, 48% were held after 6 hours and not 21%. It took 7.5 MB, where all of them take 10.6 without a ration. Two runs beside larger backlogs were stopped unfinished, after 4 and 12 minutes of CPU, and why they were so slow was not traced |
| No probes, which is unsound | Beside the spread flood, the last 2 of 8 hours still had a share of 66%, and 95% of the meetings were not complete |
| Only the size of the difference, with no memory | Not built. A thief's own program leads as it likes, and can hand over less than that at a time |
| A count that outlasts a restart | Not built. It would bring the first harm about sooner |

- We expected the benchmark's row to decide the matter. Its flood starts at one device, which is the ration's best case.
- We expected the ration to save CPU. Over 32 hours beside the spread flood, the whole run took 458 s with it and 344 s without.
- The threshold is soft. A flood of twice the ration crossed whole in one test, probably because its class was divided in two before it was measured. The patch's test uses four times the ration.

The simulator and the history checker never ran with the patch. Nor was a fleet run in which only some devices ration.
