# Reviewing the tests that changed with the revocation that proves itself

The [new revocation](revocations.md) and the [announcements](announcements.md) changed or removed many tests. An independent check compared each with what it was at `eb24927`:
is it as strict, does a changed contract require the change, or was it loosened without cause? It read the tests, the simulator's checks and the history checker's judge.

## Looser than they had to be, and tightened

| test | had become | is now |
| --- | --- | --- |
| a refusal with an invalid revocation; a refusal with another key's; junk in a refusal | unable to fail: each still sent a fact file, which is now dropped unread | real revocations again. Any trusted key's is taken, as the contract says, and no other |
| the size of the unasked push | only the announcement was measured | `Latest` too, within 8 usual revocations as before |
| agreement after a second attempt | removed | back, less the demand that another revocation of the key spoils it: either now stands for both |
| a full device and a revoked key that it had not heard of | nothing about that key's meeting | no answer cites it as a witness |
| Python: the forms in catching up | any superset | the exact set, but for one form that depends on who leads |
| Python: the sketch of the vectors' set | no longer held against the program | the program's cells are compared again |
| simulator: a replay | could store any revocations | at most 4, each of a trusted key |
| simulator: healing | restarted every device whose disk may have declined a revocation | only one that has not stored it since |
| simulator: jobs of maintenance | 100 became 10,000 | 100 again at default caps |
| simulator: reads for each stored fact | 20 became 80 | 20 again |

28,000 seeds passed these four checks of the simulator.

## Where the strict test failed

| test | what it showed |
| --- | --- |
| The cost of listing measured only `items_cheaply`, as the one listing that a peer can trigger | There was another. A true list with a false fingerprint, about 30 bytes, cost the leader 3,041 reads beside 500 revoked admins, and 25,583 beside 5,000. Mended, and a test in `thieves/unpaid_work.rs` guards it |
| A peer that gets no meeting has at most 3 facts verified for a message | An announcement inside the channel could hold 4,608 bytes, where the protocol allows 296, and 15 were verified. Mended, and the test now sends one |

## Required by a changed contract, or as strict

| tests | finding |
| --- | --- |
| accomplices | Stricter than before their earlier loosening: 0 bytes where it was two allowances, and one tablet's allowance where it was 516,000 bytes |
| memory | 100 messages again, and 30 as well |
| limits: a group of 10, 64 facts in a chain, 12 early messages | Each still tests its limit and one more. The first is smaller. The last grew from 4, since more is now said before a chain is shown; its cap in bytes is the same |
| pending facts that a peer sets free | A cap may not end the meeting, so the subtree is left out. The bound of 128 is the same |
| the idle meeting | 2,000 bytes became 2,500, the stated price of announcements. Its round trips fell from 2.3 to 2.0, and a revocation's from 1.76 to 0.85 |
| a refused, silent or outside peer; joining | They get the announcement, whose size is fixed. A refused one gets exactly 4 revocations more. Two members without the secret now meet |
| no version in common, Python's last words | Stricter: announcements are taken away, so that the older way must carry the revocation |
| counts of facts in the program, the bindings and the lab | Exact, and one more for the notice |
| pending, compaction, "compaction is safe" | A revocation is never pending, so a notice waits instead. The law now judges what a real compaction kept |
| a new device doubts its branch | Kept for a wiped device. A fresh key must now need no confirming |
| reasons for refusals; the second copy's disk error | Another reason, matched as exactly |
| junk that is sent again; light parts | The first has twice the time for over twice the facts, so that it fails without its rule. The second no longer counts questions about the two devices' own teams |
| converting a store; two planted bugs | Gone with their mechanisms. Older formats must be refused and left alone. The two planted bugs that had been deleted are back |
| the simulator's older excuses | Gone or narrowed, as [listed](small-caps.md#the-excuses). The saved floods' known misses only shrank |
| a refusal after a key gets a second sponsor | The simulator now excuses it, but only on an unconfirmed device and for what rests on that key, as the rule for a first witness requires |
| the checker's [seven changes after failures](real-faults.md#checks-that-were-changed-after-a-failure) | The first five and the last follow the documents, and are as narrow as their cases. The sixth is below |

## Left weaker

- A device with a full disk keeps neither the enrollment nor the revocation of a key that it had not heard of, and then meets that key. It used to refuse it.
- A key's revocation is read from the index alone, so a flipped bit in the fact gives the right no, where it gave "damaged". The design wants no answer read from an index.
- The checker excuses every refusal after a meeting with a witness that may owe a revocation. Such a witness now vouches for all but that key's subtree.
- The simulator lets a device say no for an unknown key although its disk declined a revocation in that meeting (1 of 28,000 seeds). No revocation can make that a yes.
- In a subtree that is left out, the simulator excuses any revocation below a sponsor of over 256 keys, also of the oldest 256, which are asked about.
- The simulator demands no answer after a meeting with a witness that may owe a revocation, and lets a meeting last up to 16 times as long if its opening was slow.

## The checks that changed after the long run

After 18 of 200,000 seeds failed, seven of the simulator's checks were changed. An independent check read each against [the promises](../docs/promises.md).
Each now allows something that it did not. None touches the checks of a yes against the facts and the witnesses, and none excuses a lost fact.

| commit | what is now allowed | finding |
| --- | --- | --- |
| `c237194` | A subtree is called full after a fact was sent twice as its allowance grew, or in a call that found damage | Right: a fact did not fit. In the second case the simulator cannot see what was stored, and assumes all that was on offer |
| `8b2acc7` | A key whose revocation was declined gets a meeting, if the cap was passed after the link opened | Promise 1 says so. A yes for that key still fails |
| `b7e884f` | A catch-up shows only after a restart, when its witness has since been revoked | As strict: the same test must have passed when the write failed, and a loss of facts cancels it |
| `2b6a288` | A failing disk declines the revocations in a recording | Promises 1 and 9 say so. A little wider than its case: revocations that the device already holds count too |
| `17c2870` | An unconfirmed device stops answering about a team when a signer gets a second sponsor | Follows promise 5, and excuses only a refusal. It does not ask whether that sponsor is in the doubted branch |
| `2d99695` | A no for an unknown key, without the facts below a key whose revocation was declined | Weaker than the words of promise 5, which asks for agreement on every span. The no is right: the witness has cut those facts off |
| `863c1a5` | Intact facts stay pending after a repair in which a read failed | Weaker in time only, and the library was mended too. They are due when maintenance next succeeds or the device has caught up, so before any answer. The device's own list of waiting facts says which they are |

The four tightenings in `b6c8fbe` only narrow what passes. At `e996500` all 45 planted bugs were still caught, 39 of them within 100 seeds and all within 1,000. With no bug planted, those 1,000 seeds pass.

## Two more checks, and two planted bugs

An independent check replayed each seed on the sources before its change, and read the trace.

| commit | was the old check wrong? | wider than its case | is now |
| --- | --- | --- | --- |
| `bcad31a` | Yes. In seed 8158826 a witness got an enrollment of a key whose revocation it had declined, and said that it did not vouch there. The key was cut off before the end, so the check saw no cause | It excused the peer even if the witness had told no doubt, and excused a refusal to answer about the witness wherever the doubt lay | The witness must have had the cause and have told the doubt. A confirmed peer must answer, unless the witness lies in a doubted subtree |
| `cc19fbe` | Yes. In seed 8185010 a device sent back a revocation that it had just taken, in the call that found damage | Any offered fact could be sent, also one that was never stored | Only a revocation. Whether its sponsor is live is judged as before |
| `c43b8d7` | No check changed. Two planted bugs were fitted to the new lines | `first-witness-believed` now spoils only the usual case, so it is no easier to catch | Unchanged. Of 200 seeds, 102 catch it, and 69 catch `caught-up-too-soon` |

Both seeds pass the narrower checks, with the same trace up to the old failure. So do seeds 0 to 5,999.

Left as it is: the second excuse lasts for as long as the store cannot be read, and not for one call, since a reply leaves in a later call than the one that made it.
No planted bug covers the new rule of `c43b8d7`, for a chain that was declined. A fixed test does.

Seed 10035236 was a true bug, and no check changed for it. `thieves/midway.rs` now has its story with two honest devices. Without the mend, the dialer says yes for the revoked key.

## The tests that changed with hints and streamed cells

An independent check compared each changed test with what it was at `c43b8d7`. Two were wider than their case, and both pass narrowed.

| test | had become | is now |
| --- | --- | --- |
| light parts are joined into slices | did not count any question within any team | leaves out just the two about the own teams' revoked subkeys, which are now asked at once |
| Python: a short sketch is continued | could be satisfied by `Cells` that come unasked | demands a `More`, or more `Cells` than were to come. Its larger sets only keep a list from being shorter |

| as strict | why |
| --- | --- |
| 12 early messages became 20; an announcement's 822 bytes became 892 | Both are changes of the protocol. The limit is still tried with one more, and its cap in bytes is the same |
| more cells come in parts | It adds up the streamed messages, with the same ratios |
| the saved floods' known misses | Two shrank (6.3 s to 5.3, 4.4 to 2.7), and one is gone |
| Python: the vectors' set | It now also demands no hints and no cells to come |

It also attacked the new messages. No wrong yes, false agreement, stall or panic came of 5,000 new seeds, 108,000 flights of random lies,
or 7,500 honest meetings with up to 700 revocations on a side, unknown and cut-off peers, and full disks and subtrees. What a thief can do:

| attack | cost |
| --- | --- |
| a sketch sent one cell at a time, with 4,096 hints and a count that invites the leader's guess | 23 µs for each byte, against 0.9 with neither, since each cell is decoded anew. Left, since false empty lists cost as much (24 µs) |
| one cell that confirms the leader's guess, again and again | 22 reads and 20 µs for each byte |
| cells that must be combined | 1 ms at the worst that was found, for 528 bytes |
| junk revocations with a late date | They keep their subtree's places in an announcement. An honest one with three newer beside it then takes 1.8 round trips instead of 0.8 |
| 178 bytes that look like a knock, sent slowly | They hold a stranger's place for 41 s instead of 14 |

## Answers about cut-off keys in the flood search

An independent check of `0c9b071` and `76f487c` found the old `cut-off-facts` wrong: in `probe-answer-cut-off-key.json` it counts one revocation whose key the receiver had named first, an answer that the design demands.
The new check counted a planted leak of 40 more revocations with each answer to a probe (1,033 facts in a search of 300 trials), but it was wider than its case: it also excused a key that was named only after its revocation had arrived, and so missed 97 of 564 that a second planted leak pushed unasked.
Now the key must have been named by the time its revocation arrives, so each of those searches counts all that the old check does but one answer, and with no leak planted it counts none.

## Three tests that could no longer fail

An independent check compared the test of a full queue and the two tests of a revoked admin's last words at `b77f758` with what they were at `3fffa88`: each keeps its old demands and adds to them, so none needed narrowing.
Of seven bugs planted for the purpose (a skipped fact counts as delivered; the queue has no cap; last words are not said, are not taken, leave out the admin's own revocations, leave out the latest, or put no limit on its own), the old tests caught none and the mended ones catch all, each test at least two.

## The changes after the last 200,000 seeds

An independent check replayed the five seeds on the sources before `2ac4e78`. All five fail there, and none for a defect of the library.

| commit, seeds | was the old test wrong? | wider than its case | is now |
| --- | --- | --- | --- |
| `2ac4e78`: 29005781, 29048280 | Yes. In every sweep a device found a damaged filter and was killed before its next maintenance, though the faults had ended | No. The repair has the same limit of jobs, and the kill still follows | Unchanged |
| `03833e4`: 30088051 | Yes. The missing enrollment lay in a subtree that was full at the device, and left out of a partial meeting. Promise 5 lets that catch it up | No. It is the list that would have counted without the restart | Unchanged |
| `03833e4`: 30033145 | Yes. The liar sent a forged enrollment of the key, and the device got the revocation before it read that | A key's first 8 bytes anywhere in a liar's facts counted as a question, even in a real roster or revocation | The whole key, outside the real facts that came unpacked |
| `03833e4`: 30140610 | Yes. The library returned a typed error, and the simulator panicked on it | It also replaced an author that was both near and far above the key, whose path fits | Only if the nearest path is too long |
| `020adb1`: the checker's honest story | Yes. Its thief was refused and never told why, against the promise. The old story fails the new check for that | No. The judge only gained a demand, and the thief's counts and last answer are still exact | Unchanged |

The five seeds pass the narrower simulator, and so do the 12,000 from 30,030,000.

Left as it is: a forged roster or revocation that names a key also counts as a question, and a question holds for the rest of its meeting, as an honest one does.
A device forgets at a restart the damage that it has not yet mended, and finds it again when it next reads there. One that is always killed in between never mends.
