# An independent check of the heads

It covered [answers that rest on heads](../decisions/heads.md): the rule, its pages in the manual, and real processes. It found no wrong answer.

## The law

[The proof](../../verification/proof/README.md) showed no hole in the rule. It also holds while both stores grow during the meeting, provided that the witness tells of each revocation that takes heads out of its list.
Ten examples each drop or weaken one condition, and give a wrong yes.

## The pages

The Python client's message 76 was written from the pages alone, and met the program at the first try. Five things had to be guessed, and are now stated: a list's hash is unkeyed; a covered page needs no `Want`; what a page's first bound and first name refer to; a packed roster's base may lie any number of versions below; and one list does not cover a head that has two.

## What held

| suspicion | what was tried |
| --- | --- |
| a conflict at the top, within one chain or between two | Python is a witness that sends no history. Those 2 teams are refused, and the other 298 answered |
| heads that are not covered | The witness does not vouch, names a subtree as unlisted, offers one page of three, says `Sent` without sending, or skips the slots while it knows a signer to be revoked. All 300 teams are refused |
| the index overtakes a late revocation | 1,000 facts delay its commit, while a thread asks without pause. There was no yes |
| second chains, new and revoked admins, orphans, later arrivals | Two real devices differ by about 12,000 rosters of 80 teams, and meet three times over a link that is cut early. Python's verdicts on the union judge each roster and each yes, also after further facts and revocations |
| partial devices, full witnesses, kills | The same, with either side partial, with a witness that has declined a removal and is still full or has room again, and after `kill -9` with `never_restored` |
| a witness of 077a285c | The same. The device has no heads to go by, and refuses |

Those seven cases ran with five worlds each. About 10,800 rosters were given, and none was wrong.
The tests catch all six bugs that were planted by hand: no check for a conflict, no slots, only higher versions wanted, one roster for each head, unlisted subtrees counted, and `Sent` believed.

## What it costs

A partial device that lacked 5,900 rosters, spread over three admins of its region, answered for none of its 40 teams after three short meetings. With 13,000 it answered for about 30. The likely cause is that no single kept subtree differed by 4,096 items, so heads never began. That costs only time, and was left alone.

## Mistakes of the check

- The first full witness was filled by an ordinary meeting, which leaves full subtrees out. Answers then differed from a union that had removals which the witness had probably never been sent. The test now sends them outright and sees facts declined.
- One of the 35 runs failed on its demand that a cut meeting be reported as `cut`. It was reported as `partial`, with the reason that the link went down. The test now demands that the link itself was cut before the meeting ended.

## Not tried

A thief's 400,000 teams, a full disk, signing on heads, and stores of millions of facts. The 35 runs and the planted bugs used a build in which heads still needed a feature bit.
