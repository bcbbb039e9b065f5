# Rejected: an hourly chain of bulletins

It was never built. Each result says how we know it.

## The problem

A depot that had been alone for longer than its period took a revoked tablet as its witness, and said "allowed, age 0" (**ran**, on 0.1.0). The age of a meeting is not the age of its news.

## The design

Each hour a coordinator signs the keys that were revoked since her last bulletin, and refers to that one. By default a key may not be its own witness, unless an unbroken chain clears it up to a day ago. Each team also signs a daily report.

## The models

**A backlog.** A device is a week behind: 140,000 facts of 385 bytes, from 25 regions of 100 teams. A meeting of 3 s carries 2,324 of them, shared equally among the regions, and within one among its teams and its coordinator. Her bulletins and ten other facts come in random order.
The chain has 168 links of 200 bytes, and needs the first 144. Bulletins that stand alone are 14 of 1,400 bytes, and either of the last two will do. The result is the median of 500 draws.

**Scenes.** Time runs for 168 hours, and the depot last had news at hour 0. The coordinator learns of the theft at hour 24. A carrier brings the bulletins up to some hour, and a thief leaves out what it likes.
Twelve scenes vary the witness, either clock, a restored or silent signer, an overflow and a lost bulletin.

## What broke

| | known by |
| --- | --- |
| A week's chain takes 62 meetings to arrive, and a bulletin that stands alone about 22 | the model |
| One lost link, one overflow, or one named orphan that stays behind ends the news for good. A restored signer forks the chain | reasoning, and the scenes |
| A second stolen tablet, or the depot's own clerk, is another witness, so the default stops neither | both **ran** on 0.1.0, and gave "allowed, age 0" |
| Yet it refuses an honest courier after two days on the road, and an honest pair that is cut off | the scenes |
| The reports add 2,500 facts a day, an eighth more, to every device for ever | arithmetic |

## What was built instead

[A dated list of all the revoked members](../decisions/bulletins.md), twice a day, which refers to no other. It refuses nothing unless the operator or the caller demands an age.
