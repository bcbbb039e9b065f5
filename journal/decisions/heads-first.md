# Heads first, for a device that cannot answer yet

**The problem.** In [a fleet of 4,000](four-thousand.md), 1.5% of the questions about other teams were refused by devices that had had a meeting of 3 s. Most were whole devices whose first meeting was cut with 200 to 2,700 facts to go. One sketch covers all subkeys and rosters, so until the last of its facts has crossed, nothing there is agreed. [Heads](heads.md) were compared only if over 4,096 facts differed.

**The decision.** Two whole devices compare their heads by [the sketch that partial ones use](lean-devices.md), if either lacks a recent agreement on all teams and the meeting may be cut. [The protocol](../../docs/protocol.md#heads-for-a-whole-device-that-cannot-answer-yet) has the rule. What an answer may rest on has not changed. The rule was attacked on paper before it was built.

## Measured

Virtual time, so a walk of the heads and a commit take none. There are 2,500 teams, with three rosters in ten facts, spread by Zipf's law. Both devices have just started, one has all the new facts, and the link is cut after 3 s. The figures are the shares of teams for which the device that is behind allows a member, when it dials and when it listens. [The program](heads-first.rs.txt) ran as an example of the test kit.

| link | facts that differ | before | after | facts that crossed: before; after |
| --- | --- | --- | --- | --- |
| standard | 1,000 | 100% | 100%, without heads | 1,000; 1,000 |
| standard | 2,700 | 0.1% | 100% | 2,365 and 2,276; 1,387 and 1,869 |
| weak | 350 | 100% | 100% | 350; 350 |
| weak | 600 | 0.1% | 100% | 499 and 547; 390 and 380 |
| weak | 1,000 | 0.1% | 100% | 471 and 526; 366 and 364 |
| weak | 2,000 | 0.1% | 98.3% | 605 and 562; 405 and 384 |
| weak | 2,700 | 0.1% | 90.5% and 68.7% | 623 and 545; 387 and 334 |
| poor | 100 | 0% and 100% | 100% | 100; 41 and 24 |
| poor | 200 | 0% | 98.6% | 89; 16 |
| poor | 350 | 0% | 0.1% | 65 and 69; 16 |
| poor | 600 | 0.1% | 0.1% | 93 and 68; 0 |

After the change, the device that is ahead answered for all teams wherever the other answered for most.

[In the fleet of 4,000](four-thousand-again.md), whole devices that were on from the start then refused 0.18% of the questions, in place of 1.11%.

**It costs** nothing between two devices that can answer, and nothing below the link's threshold. Otherwise each side walks its heads, and the link carries about 100 bytes more for each head that differs, and idles for two to three round trips. So a first meeting of 350 facts on the weak link ends after 2.8 s in place of 2.1.

## Options

| question | options | chosen |
| --- | --- | --- |
| One rule for whole and partial devices | A partial device gets other scopes' rosters in no other way, so it needs heads in every meeting. For whole ones that would cost each meeting a sketch and a walk | One comparison, with two reasons to begin it. Above 4,096 facts the sketch would be too small, so the pages still come at once |
| From how many facts on | 256 would cost a quarter of the first meetings on the standard link, which end in time anyway. Nothing has shown the link's rate by then, but the lab's three links carry about 2,300, 500 and 80 facts in 3 s, and answer after about 0.09, 0.2 and 0.55 s | The square of that time. A slow link with short round trips is taken for a fast one, and gets no heads |
| Who counts as able to answer | With only complete agreements, a flood that keeps every meeting partial would have the whole fleet compare heads in every meeting | Any agreement that leaves out 16 subtrees or teams at most, for half of the period |
| A small flood | It makes much differ, but the search soon agrees on everything else | The largest part of each tier does not count. Its gain was not measured |
| The backlog meanwhile | The comparison has five steps, and each would wait behind a window of 11 KB: 0.35 s on the weak link | The leader holds it back. Removals then cross only because [they are named first](../../docs/protocol.md#news-beside-a-backlog): without that, three of them missed a meeting of 2 s on the poor link |
| The lists | Asked for one page at a time, they take a round trip each | Up to six pages follow the index, one in each write, so a revocation waits for one at most. Partial devices have this too |
| The walk | It took the meeting's own thread for 0.2 s, in which no revocation was passed on | A worker does it, also for partial devices, and both sides walk at once. The pages of a large backlog are still listed on the meeting's thread |

**A wrong guess** was that the link's capacity falls in step with the time of its first answer. That left the poor link without heads at 100 facts, where its meetings are already cut. The square, rounded down, then left the standard link without them at 2,700.

**Repeated short meetings** were not measured at first, and [each was spent on the heads](../bugs/bug-10800-heads-take-every-short-meeting.md). A device now tries ever more seldom.

## What is left

- **The poor link above about 250 facts.** The two sketches and the lists take more than its 22 KB, and the meeting then moves fewer facts than before. If a head's short id began with a hash of its team, the decoded sketch alone would say which teams to refuse, for half of the bytes and one round trip less. That is a new rule about answers, and was not built.
- The search's own sketch already knows which rosters differ. An agreement on a span "but for these teams" would need no walk and no second sketch. It too is a new rule about answers.
- A peer of release 0.2.0 compares no heads. A device that has only met one in a cut meeting still refuses.
- A device that is days behind, or new, differs in most heads or lacks the members.
