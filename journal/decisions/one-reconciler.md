# One reconciler and one fair scheduler

> **Partly superseded.** The step and the fair queue remain. The rules for searching ahead, and the figures, are those of the second design: see [scheduler](scheduler.md) and [sketches](sketches.md).

## The problem

The first meeting had a judge of floods, hints, offers and a separate search for revocations. Each was added for a case, and a thief could steer each. We wanted one step that finds any difference, and one rule for who goes next.

## The step

The listener asks about a span, and sends a small estimator. The dialer answers with a sketch if little differs, or else divides the span by child. An ordinary meeting is this step three times, side by side.

| option | why, or why not |
| --- | --- |
| Each side pulls what it lacks | Two searches and two sketches for one difference, and neither side can say when both are done |
| The sides take turns to divide, as range-based reconciliation does | A round trip for each level even when little differs, and no one place that can schedule |
| **The listener leads** | It can ask half a round trip sooner than the dialer, and it holds the only queue |

These were weighed on paper. Agreement is an equation: the leader's digest, less what it sent, plus what it got, must equal the digest that the follower gave. Facts that come from other meetings meanwhile do no harm.

## The scheduler

Start-time fair queueing at every level of the tree, for the leader's spans and for each side's facts. A flood gets its author's share, however many keys it has. Marks of members have a head start of 8 KB and no more,
so that junk revocations cannot hold back honest facts. The two devices' own teams have half of the link when not everything will fit.

Fair shares cannot find one revocation among a million under the same sponsor. Only the receiver knows which keys matter to it, so it names those that it has trusted longest (`probe.rs`).

## A real trade-off: searching ahead

A flood's slices fill the lookahead, so honest spans should be asked about regardless. But a backlog is spread over all regions, and then a cut meeting has paid for sketches whose facts never moved.
We built the variants and ran them in virtual time: 2,500 teams, six cut meetings of 3 s on each link, and the 20 saved floods.

| who may be asked about when the lookahead is full | facts, standard link | facts, weak link | honest facts beside six thieves |
| --- | --- | --- | --- |
| any span that is to be divided (`8779ae0`) | 1,282 to 1,753 | 212 to 300 | 2.7 s |
| the same, but only the first of each key's queue | 1,872 to 2,081 | 228 to 366 | 2.7 s |
| only the first 8 such spans of a meeting | 1,853 to 2,145 | 341 to 492 | 3.9 s |
| **only those of revoked members and of the own teams** | **1,882 to 2,153** | **438 to 514** | 3.9 s |
| the same, with half the lookahead | 1,987 to 2,274 | 453 to 517 | 3.9 s, and twice the refusals |

We kept the fourth, since devices come back from a week away far more often than six are stolen together. Only the first and the fourth were committed.

**That choice probably cost more than the table shows.** The scenario `floods` passed before it, and fails after it beside a million junk revocations ([results](../results/second-design.md#scenarios-as-written)).
The saved floods have only thousands of facts. Letting the heaviest part of a span be divided at once saved up to 0.2 s at 60,000, but broke two saved cases, so it was not kept.

## What went wrong

| what we saw | the cause | the rule now |
| --- | --- | --- |
| A meeting that never ended, with no flood | Rough estimates put the parts of a span together again into that span | A division always narrows |
| Another, after a declined revocation | Agreeing on a span again counted as progress | Only new agreement counts |
| Honest facts took 11 s beside one thief | Its last slice was joined with the honest subtrees after it | Parts are never joined across subtrees |
| 1.8 times the floor at 1,000 facts, and 180 facts in a weak meeting | A fact that lacked one enrollment was sent again with its whole chain | It goes with the one that it names, and the sender assumes that later ones are missing too |
| A device refused everything | A span that failed even as a list was given up, and it was a whole tier | Only one key's own items are ever given up |
| Facts of 33 KB throttled the other direction | Acknowledgements waited behind them | They go in pieces |

Two attempts failed, and were not kept. Both told the peer of full subtrees before it had sent anything. Telling of all at once gave up subtrees that did not differ, and cost more reads, not fewer (5,646 against 4,194).
Telling of one when it was reached changed nothing in the case that it was meant for, whose subtree had never held a fact.

## What is left

[scheduler](scheduler.md) goes on from here.

- An ordinary meeting takes 1.75 round trips to a revocation in virtual time, but 1.9 to 2.1 on real devices with 3 million facts. So the rest is computing, which has not been profiled at that size.
- Eight of the 20 saved floods still miss a target of speed; see [flood-search](flood-search.md#what-the-second-meeting-left).
- Lighter spans start sooner, so a heavy subtree can wait for seconds beside a backlog of light ones.
- `meeting/` has 20 messages and about 5,000 lines without its tests, against an aim of 18 and 3,000. The packing of facts, the handshake and the memory budget are part of that.
