# A busy device: the set moves while the question is under way

## The problem

Nobody had measured a depot, where peers queue for one core. `meetsync-lab bench costs --only depot` does: 60 real devices take turns, each brings 5 facts and takes about 295, and one turn in ten brings a revocation.
The second design served fewer than the first, and beyond about 35 places it collapsed. Meetings took 10 to 12 s instead of 0.5, and 70 ms of the processor instead of 25.

We first took it for the cost of the index, since half of the profile was sums over parts of a tier. But an ordinary meeting needs no such sum. A trace of the messages showed 28 questions in each meeting, where there should be 3.

The leader asks with a tally of its set, and the follower sizes its sketch for that difference. Meanwhile other meetings bring the leader more, and a revocation cuts hundreds of items off.
So the sketch is too short. More cells take another round trip, in which the set moves again, and then the span is divided. That costs time, so the next meeting's set moves further still.
The proof of agreement had been made to withstand this ([one-reconciler](one-reconciler.md)), but the search for the difference had not.

## Options

| option | |
| --- | --- |
| larger sketches at a busy device | Not built. The follower cannot know that the leader is busy, and one revocation can move the set by thousands |
| decode against the view from when the question left | Not built. The follower allows for its own revocations having arrived by then, so that view is wrong in every tenth meeting. A stalling peer could also pin old views in memory |
| read the log since the question | Not built. It shows new facts, but not what a revocation has cut off |
| **keep the span's sketch from when the question left** | Chosen. Less the sketch of now, it decodes to exactly what has changed. The leader guesses that the follower lacks all of that, as it already guesses its latest facts. It takes 40 KB until the answer is decoded, and the wire is unchanged |

One cause was left. A visitor that lacks more revocations than an announcement holds described thousands of items that were about to be cut off. It now puts its answer off if revocations are on their way and it has over 640 items that the leader lacks.

| on a virtual machine of 8 cores, one run each, with all 60 peers let in | meetings a second | processor, ms a meeting | slowest 1% of revocations |
| --- | --- | --- | --- |
| `bafd728` | 17.5 | 56 | 2.9 round trips |
| the packed store alone | 14 | 71 | some meetings failed |
| and guessing what has changed | 27 | 37 | some meetings failed |
| and waiting for revocations | 36.5 | 27 | 2.6 |

[results/costs.md](../results/costs.md) has the runs in turn with the first design: 42 meetings a second against its 34, and 22 at `bafd728`. The aim of twice the first design is missed, and at 10 million facts there is no gain. In `tests/meetings/same_facts/busy.rs`, a meeting that is disturbed in this way takes 14.5 round trips without the guess, and at most 9.7 with it.

## What is left

The first three questions are covered, and those that repeat them. A slice of a backlog is not: it has only its share of the changes, and its sketch would have to be summed twice.
Most of what remains at the depot is looking up the items that a visitor still holds below keys revoked since its last turn, each up to three times.
