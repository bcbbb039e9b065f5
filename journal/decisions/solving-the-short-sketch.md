# Beside a flood, the short sketch is solved

A short sketch now leaves out its sender's floods, and the receiver solves its three or four cells as linear equations. So the first flight keeps its ten places, and older revocations no longer wait for a third flight. A whole sketch without floods [does better in two cases](#the-two-designs), and is kept as a patch.

The figures below were taken before [bug 12201](../bugs/bug-12201-known-keys-that-a-carrier-calls-a-flood-cross-late.md) was narrowed. Since then a solution is the whole answer only between equal floods. [The final timing](../results/against-0.3.0.md) includes that.

## The problem

In the benchmark `late`, the slowest 1% of meetings took 3.9 round trips until their revocations were in force, and 4.3 on the weak link. The limit is 2.0. Junk jammed the announced sketch, and the filter covers only the 32 newest revocations. An older key waited for the second sketch.

A prototype sent all 44 cells, without the floods, and took 2.36. But the cells took the room of six revocations, so 15% of meetings finished in the first flight in place of 44%. A burst of 200 took 5.96 in place of 4.17. Ten revocations and 44 cells do not fit in 860 bytes, and no more may leave before the proof of liveness.

## The design

Peeling needs 1.4 cells of 11 bytes for each id, because it assumes that the ids are unknown. But what a peer lacks is among the carrier's own markers. Cells are sums over GF(2), so three cells are 264 equations, and each marker that might be lacking is one unknown bit. Gaussian elimination finds any subset of them (`meeting/opening/solving.rs`).

- The unknowns are the peer's announced keys, 32 of those that its tally points to, and 96 others by rank. The rank keeps a thief's crowd from pushing them out.
- **Each of the receiver's floods is one more unknown.** So one piece of code reads a sketch that leaves the flood out, one of a device that has never seen it, and one of 0.3.0 that includes it.
- One marker that only the peer has can be allowed for, by 88 further unknowns for each of the eight sets of cells that it may fall in. That fails if a lacked marker falls in just the same cells, so it helps only while few differ.
- At least 32 equations stay spare. The work begins only after liveness and admission.
- A solution only decides what is pushed. Digests still decide what is agreed, and a device that hears a flooded tally always gives its account of revoked members. No refusal is added.

The format and size of the announcement are unchanged. A device no longer remembers its last peer, so its announcement depends only on its store.

## What each change gains

These are round trips in virtual time, where work is free. The random trials are drawn as in `late`: 1 to 30 keys of any age, other junk on each side, and news on both sides in a tenth. The patch of the other design has their code. The changes were measured in this order, each on top of those before.

| change | case | before | after |
| --- | --- | --- | --- |
| solving, with floods left out | 3 old keys behind 12 others, beside other junk | 3.24 to 4.78 | 1.66 |
| | the same, for a taker that has not seen the flood | 3.04 | 1.65 |
| The six further places go to the last arrivals, whatever their dates | trials later than 2.3, which all had news on both sides | 6 of 150 | 0 of 200 |
| A taker that is three or more behind sends its second sketch only in answer, and senior revocations only from its crowds ([bug 9400](../bugs/bug-9400-a-second-sketch-shares-the-link-with-a-push.md)) | 30 keys: standard link; weak | 1.95; 2.27 | 1.87; 2.12 |
| The unknowns are those that the tally does not already point to | 200 keys behind 6, where the filter wrongly claims some | 6.26 | under 4.17 |
| A tally without a filter gives the first guess | the same, for a taker that has not seen the flood | 10.05 | 3.89 |
| Early reading ends at the first packet whose last revocation is known | 4 or 5 keys | 0.82 | 0.73 |
| Without a solution, late arrivals that just missed the announcement are pushed | trials later than 2.3, with news on both sides in all | 9% | 5% |
| The second sketch leaves out the floods, and no busy region in their place | the slowest of those | 4.20 | 3.11 |

A burst of 200 behind 6 now takes 3.89 beside any junk or none. It took 4.13 beside equal junk, 6.34 beside other junk and 10.05 beside none. The ignored test `short_sketches::table` prints these cases.

## The two designs

The other design is the same code with four places and all 44 cells (`whole-sketch-without-floods.patch`). Each row has 100 trials, and the last has 40. The other design was measured before the last two changes above.

| | solved: first flight; later than 2.3; slowest | whole sketch: the same |
| --- | --- | --- |
| as in `late` | **43%**; 0; 1.87 | 10%; 0; 1.92 |
| only the 24 newest differ | **46%**; 0; 1.87 | 16%; 0; 1.91 |
| the other side always has 1 to 3 | 32%; 5%; 3.11 | 1%; **0; 1.93** |
| the other side always has 1 to 30 | 24%; 25%; 3.17 | 0; **3%**; 4.46 |
| 150 shared ones have arrived among those that differ | 2%; 42%; 3.39 | 2%; **2.5%; 2.54** |

**Peeling wins where both sides have keys beyond their ten places, and where a key arrived over 96 revocations ago.** Solving then falls back on the second sketch. In [the recorded fleet](the-second-flight.md#what-was-measured) 4% of meetings had news on both sides, and 94% lacked ten keys at most. So by these figures solving saves a round trip in about a third of meetings, and loses one or two in about 1%.

## On real daemons

These are two runs of `late` for each program, with the seeds 11 and 12. A run has 64 meetings between 16 daemons, and about 43 of them are on the standard link. The machine's load was 57 to 190 on 32 cores in the first run, and 27 to 74 in the second. **So they show no slowest 1%, and do not show that the targets of 2.2 and 2.3 are met.** They were made before the fix of bug 12200.

| | finish within 1.5 | later than 2.6 | standard link: median | its slowest | weak link: slowest |
| --- | --- | --- | --- | --- | --- |
| release 0.3.0 | 11%, 31% | 78%, 66% | 3.08, 2.94 | 3.94, 3.95 | 4.30, 4.21 |
| solved | 34%, 38% | 0, 2% | 2.08, 1.84 | 2.49, **4.16** | 2.36, 2.25 |
| every second device runs 0.3.0, in either role | 23%, 38% | 52%, 42% | 2.83, 2.80 | **5.76, 5.32** | 4.72, 3.99 |
| `--oldest 24`: release 0.3.0 | 31%, 38% | 12%, 0 | 2.04, 1.81 | 2.89, 2.34 | 2.55, 2.47 |
| solved | 34%, 38% | 5%, 0 | 2.13, 1.84 | 2.72, 2.38 | 2.49, 2.33 |
| mixed, first run | 36% | 17% | 2.09 | **3.78** | 2.66 |

- **The meeting that took 4.16 is the weak case of this design.** One side carried 29 keys, and the other two that it had not announced. So the carrier could not solve, and its six oldest keys came last. Release 0.3.0 took 3.22 there. The carrier could solve again once the other side's two have been pushed to it, which is the best next step. It was not built.
- The next slowest of that run took 2.38, of which 0.33 was waiting for a processor.
- **The slowest meetings of a mixed fleet are slower than those of 0.3.0 alone.** Two of them took 4.1 and 5.3 in place of 3.0 and 3.2. Their late keys were all too old for the filter. The likely cause is that an upgraded taker holds back its second sketch, which a carrier of 0.3.0 needs.

### What the slowest meetings consist of

The lab's phases for one meeting with 25 keys whose carrier dials, on the standard link, with flushes of 2 ms:

| step | ms | round trips so far |
| --- | --- | --- |
| until the carrier's opening has left | 1.8 | 0.04 |
| until its peer is known to be live, the sketch is solved, and 15 keys have crossed | 97.0 | 1.98 |
| unpacking, signatures, lookups and staging | 4.8 | 2.07 |
| the syncs, and the feed | 3.1 | 2.13 |

The first flight is whole at 0.82, and its ten keys are in force before the second begins. The second leaves at 1.04 from a listener and 1.12 from a dialer if work is free, and 0.03 to 0.12 later on real daemons. It then needs half a round trip, and 0.0115 for each key, or 0.019 on the weak link.
Of the prototype's 2.36, the six keys that had lost their places make 0.07. In virtual time the taker's second sketch, probe and seniors made 0.08 more, and 0.15 on the weak link, wherever it could not decode.

## Calm meetings: nothing was changed

Traces of both sides show no idle link between the proof of liveness and the last revocation. These are one pair with 3 million facts and flushes of 2 ms, at a load of 23 on 32 cores. They have 40, 12 and 6 meetings, and so show no slowest 1%.

| keys | limit | virtual time | real: median; slowest | target for the slowest 1% |
| --- | --- | --- | --- | --- |
| 1 to 4 | 0.54 | 0.73 at most | 0.81; 0.89 | 0.9 |
| 25 | 1.8 | 1.79 to 1.86 | 2.18; 2.27 | 2.1 |
| 200 | 3.8 | 3.90 | 4.46; 4.68 | 4.5 |

- **1 to 4 keys.** The two openings share the link, and their order is fixed by the protocol. The revocations arrive after 0.62 to 0.73, and the commit takes 4 to 7 ms.
- **25 keys.** The last byte arrives at about 1.96. The taker then computed for 9.4 ms and synced for 4.8. The work on the workers was 16% unpacking, 39% signatures and lookups, and 42% the commit.
- **200 keys.** The taker computes for about 0.5 ms a key, and a key's airtime is 0.58 ms. So it barely keeps up, and any slow sync adds to the end.
- **Other bytes ahead of the revocations** are the taker's account of its revoked subkeys (100 to 220 bytes, or 0.03), and in a long burst its own next eight revocations (570 bytes, or 0.09). The first is a warning that must precede a cut. Without the second, a taker's own news would wait over half a round trip longer. Both stay.

So the targets for 25 and 200 keys are missed, and the taker's work for each key stands in the way.

`checking-a-burst-ahead.patch` sends a short burst as one run of three messages. The taker checks the first two while the last crosses, and still commits once. In three alternating runs of 24 meetings, the median of 25 keys fell from 2.59, 2.50 and 2.38 to 2.54, 2.48 and 2.32. But the load was over 110, the slowest did not improve, and no test was run with it. It was not landed.

## What it costs

- **A carrier of an earlier release cannot decode these cells while the flood counts,** which is about a day after it has settled. It uses the filter and the second sketch, as it does beside a live flood. Before, it got a whole sketch from a device whose last peer was equal or ran 0.2.0.
- **Beside a settled flood,** a meeting in which three or more old keys differ takes 3 KB more than with whole sketches, because the taker cannot solve. An idle meeting between two plain devices stays at 2.5 KB.
- **The flood search found one case that got slower:** 14.7 round trips in place of 4.0, for a limit of 60 (`solving-the-short-sketch-slower-case.json`). Three stolen coordinators revoke keys that were enrolled long before, and 100 honest revocations follow one below them. The earlier code sent a whole sketch there, since the devices had met nobody. It was not traced. The search had 160 trials for each of four objectives, and found no wrong yes. Its three cases that break a limit do so on the earlier code too.
- **Early reading makes two commits** if known revocations lie between the news of one announcement. That was not timed on a phone's flash.
- A device that cannot solve spends up to 140 lookups on finding that out.

## Wrong guesses

- We expected news on both sides to be in the ten places. The further six were chosen among the 32 newest by date, so an old key was never announced.
- A feature bit was to keep a taker from holding back its second sketch before a carrier of 0.3.0. Any new bit changes the handshake's hash. That broke the recordings of earlier releases, and three tests that depend on the salt. Two of those fail for about half of all values of `MEETSYNC_SEED` on the earlier code too. The bit was dropped.
- Answering the leader's third question at once, beside a differing flood, delayed removals on the poor link from 1.56 s to 1.98. All three questions wait, as before.
- We took the allowance for one unknown marker to be exact. Its unit test, which was first run after the change had been committed, showed that it absorbs the known markers that fall in the same cells. Every solution is confirmed by decoding, so a wrong one only falls back on the second sketch. All figures here include that.
- We took keys that come together with their revocations for junk that no peer trusts. A carrier that was away gets honest keys in just that way ([bug 12201](../bugs/bug-12201-known-keys-that-a-carrier-calls-a-flood-cross-late.md)).
- A follower that had solved the sketch at first sent no second one. But only that names the flood to the leader ([bug 12200](../bugs/bug-12200-the-leader-does-not-hear-of-a-solved-flood.md)).
