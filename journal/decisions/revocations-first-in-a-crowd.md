# Revocations first in a crowd

## The problem

500 callers that each lacked 500 revocations took 17.2 s at a depot of 4 cores, on a quiet machine. The target is 8 s. The depot spent 100 ms of processor time on each caller, so its cores alone needed 12.5 s.

A trace of one caller showed what the others wait for:

| part of its meeting | bytes | ends after |
| --- | --- | --- |
| the opening, and the 500 revocations | 36 KB | 0.41 s |
| the search, and the revocations' 500 notices | 72 KB | 1.27 s |

A caller kept one of the 128 places for both parts. So the last caller waited for 372 whole meetings, of which two thirds were notices. A notice is twice the size of its revocation, since it repeats that and adds a signature.

The depot's profile with 100 callers was flat:

| work | share |
| --- | --- |
| packing facts, with their lookups and the fair queue | 16% |
| passing turns on: a switch of threads for each message, and three for each step | 10% |
| the local API's questions, which the benchmark asks meanwhile | 11% |
| the lab's stopwatch, part of which falls within the turns | 6% |
| guessing the latest revocations from the caller's sketch | 6% |
| decoding the other sketches | 4% |
| naming the latest news, and the heads | 3% |

**The lists that are made again for each caller were the wrong guess.** They are the guess at the latest revocations, the news and the heads, and come to under a tenth. Any caller that brings a fact would outdate a remembered list. So none is remembered.

## What was changed

| change | what it gains |
| --- | --- |
| A caller **steps back** once its revocations have left, and goes on when all have had theirs. | The last caller waits for first parts only. It acts only beyond 128 callers. |
| A turn that was waited for lasts 1 ms, and a step takes one turn. | Waiting for turns fell from about 10% of the depot's time to 2%. |
| A key's only queued item needs no B-tree. | By the count of its parts, a queued revocation takes about a third less memory. |
| Callers in their handshakes count towards a crowd at once. | Of 100 callers, none is cut for memory. Before, 7, 11 and 20 were cut while they lacked revocations. |
| The lobby has 512 places, and a waiting caller takes one descriptor. | 500 callers fit within 1,024 open files ([bug 2353](../bugs/bug-2353-a-full-lobby-cuts-slow-callers.md)). |

The changes were built together, so only the profile and the counts of cuts tell their gains apart.

A caller steps back only if it has brought no fact, and has answered since the first revocation left. So the revocations of admins and devices that a carrier pushes are not held up. It does not step back while more callers are served than there are places, since the holders may be stalling. It lets others go first for 10 s at most, and a peer gives up only after 30 s. Callers of releases 0.2.0 and 0.3.0 were served in crowds of 180, and none was cut while it lacked a revocation.

## Measured

These are single runs on a busy machine, so the processor time says more than the seconds do. The rows of 60 and 100 callers also have other work on the cost of a fact.

| callers | s until all have the revocations | s until all are complete | meetings cut | the depot's CPU ms a caller |
| --- | --- | --- | --- | --- |
| 60 | 1.7, then 1.4 | 3.6, then 3.1 | 0, then 0 | 67, then 54 |
| 100 | 4.8, then 1.9 | 5.6, then 4.4 | 7, then 0 | 61, then 55 |
| 200 | 11.8, then 9.2 | 12.8, then 10.5 | 16, then 0 | 80, then 66 |

On a quiet machine, in three alternating runs, the row `depot` took 27.7, 28.4 and 23.4 ms for a meeting before, and 23.2, 20.9 and 24.6 after. Those ranges overlap.

**These runs do not show the target.** It needs all 500 callers on a quiet machine, which [the results](../../bench/results/README.md) have.

## What stands in the way

- All meetings cannot be complete in 8 s. At about 80 ms for each, the depot's cores need 10 s. The callers need about 300 ms each in their first meeting, of which a fifth lists their heads. That is over 5 s on the benchmark's other 28 cores.
- A notice could name a revocation that has just crossed, instead of repeating it. That needs a new form of packing, and a feature bit. It was not built.
- Sharing packed messages between callers was not built. What a message holds depends on what its peer is thought to lack, and on that meeting's order of subtrees.

## Costs

**On short links, other news loses what these revocations gain.** An independent check let 200 callers meet a depot for 3 s each, in seven rounds on a busy machine. Its figures are noisy, and its later build also has other changes.

| | before | after |
| --- | --- | --- |
| callers that missed the crate's revocations, of 1,400 | 12 | 0 |
| phones that were left without a removal | 207 | 293 |
| carriers' removals that did not reach the depot, of 350 | 39 | 64 |
| the same for their revocations of subkeys | 73 | 109 |

The likely cause is that removals and the revocations of subkeys cross just after the point at which a caller steps back. They cross in a later meeting. Stepping back only once the latest news has crossed both ways may avoid that, and was not tried.

The other costs:

- In a crowd, the first callers' meetings are complete up to 10 s later.
- A stolen admin who keeps all places busy with short calls can add those 10 s to any meeting that is sent revocations.
- On a busy device, each subtree that waits can hold a revocation up for 1 ms more. That was not measured beside a flood.
- Replayed calls can hold 256 more threads, and the meetings 29 MiB more memory.
- With 1,024 open files, callers take at most about 930 descriptors, where they could take 1,400. That is a count from the caps, and only the honest crowd has a test. The API's clients may still take half of the limit besides.
