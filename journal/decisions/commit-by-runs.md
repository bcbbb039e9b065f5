# Commit by runs

## The problem

On the standard link a message holds some twenty facts, and each message had a commit of its own. One fact in ten revokes a subkey, so nearly every commit was of the dear kind.
A meeting of 150 facts each way made 15 commits, 160 to 180 syncs, and took 130 to 145 ms of both sides' CPU. The limit is about 10 ms and 2 syncs. Loopback hid this, since there everything arrives at once.

## The design

The sender says `Begin` ahead of facts that more will follow, and `End` when it has no more or has sent something urgent. In between the receiver leaves the facts unread. [The protocol](../../docs/protocol.md#runs) has the rule.
To the rest of the meeting a run is a slow worker, so no rule about acknowledgements or agreements changed.

**The window is not widened.** The receiver says `Arrived`, which frees the sender's window and acknowledges nothing. So the link holds no more ahead of a revocation or of the first questions than before.
It says so only while all earlier facts are committed, so at most a window and one run are unacknowledged. The search counts bytes when they arrive, or its lookahead would lag by a run, but a span is not overdue by bytes that still wait.

| what | waits for |
| --- | --- |
| the revocation of an admin or a device; any revocation that comes in mid-meeting; the answer to a probe; a retry; a removal or a revoked subkey that goes as news or as a head, or is of the two devices' own teams | no run. It shares a commit with up to 32 KiB ahead of it. Those take some 25 ms to check and commit, by the profile below, where one message took 3 |
| any message that is not facts | the same |
| another team's removal or revoked subkey that the search finds among other facts | the end of its run: at most 400 ms after it has arrived, also if the link falls silent |
| anything, if the meeting is cut | nothing: it is committed before the meeting reports |

The timer is the `Driver`'s, which the daemon and the bindings both use. A bare `Session` has none, and commits each call's facts at once, as before. A link whose opening took 400 ms gets no runs.

An independent check of the rule asked that own teams' revocations and removals end a run, that the new message not count among the few that a stranger may send, and that the simulator play the timer. All three were built.

## What each change gained

Real daemons with 3 million facts, and means of 10 to 16 meetings. **The machine's load was 50 to 400 on 32 cores, and only release 077a285c was built with link-time optimisation.** So the counts are reliable, and CPU times are too high and compare only within a row.

| 150 facts each way | load | before: CPU ms; syncs | after |
| --- | --- | --- | --- |
| runs alone, while each commit still flushed the index | 340 to 400 | 175; 181 | 103; 29 |
| waking for whole frames (`SO_RCVLOWAT`), switched off by a preloaded library | 54 to 75 | 86.6, 83.2, 80.4 | 82.4, 80.2, 81.8 |
| a search of an index block skips an entry by its first byte | | 6.3% of the profile | 5.4% |

The last two are hardly above the noise. All together, and with [no flush for a roster](cost-of-a-commit.md), in three turns on new seeds:

| | 077a285c | now | target |
| --- | --- | --- | --- |
| 150 each way: CPU ms | 131, 148, 141 | 82, 80, 82 | 45 |
| syncs | 163, 159, 160 | 14.8, 16.6, 15.4 | 12 |
| 30 facts: CPU ms | 27.3, 26.7, 22.0 | 21.1, 22.3, 21.2 | 14 |
| syncs | 23.4, 24.3, 22.2 | 7, 7.2, 7 | 6 |

**All four targets are missed.** The usual meeting now has one commit on each side, which is the least, and a commit with a revocation has 7 syncs. The mean is higher because of retries and of the two devices' own news.
With a peer of 077a285c, in either role, meetings were complete and took 116 to 130 ms and 121 to 128 syncs: runs need both sides.

The depot's rate could not be measured. With 100 callers on cores that others used too, most meetings were cut, with runs and without. With 10 callers and runs alone, a meeting took 36 to 43 ms of its core.

## What it costs in time

In virtual time, with work that takes none, against sessions that commit each message at once:

| | with runs | without |
| --- | --- | --- |
| a meeting of 150 facts one way, either way, ms | 371; 327 | 371; 328 |
| 3,000 each way, s; bytes | 7.66; 920,393, in 87 commits | 7.66; 915,896 |
| 1,000 each way at 250 kbit/s, s | 11.10 | 11.09 |
| 60 each way at 1,200 baud, s | 138.2 | 138.2 |
| a device's revocation that comes in mid-backlog: mean ms of 16, for each role | 66; 97 | 70; 130 |
| a subkey's | 357; 299 | 335; 334 |
| 15 revoked subkeys of other teams among 135 facts each way: median; last, ms from link-up | **424; 424 and 442; 442** | 201; 390 and 196; 400 |
| among 20 | 171; 171 and 149; 149 | 164; 171 and 136; 149 |
| among 1,500 | 707; 707 and 674; 674 | 488; 597 and 494; 561 |

So **another team's revoked subkey is in force about a quarter of a second later** in an ordinary meeting.
On real processes, one run each at a load of 60, 200 revoked devices took a median of 6.5 round trips with runs and 9.1 before, and 1 to 4 took 0.97 and 1.03. The slowest of 30 of those took 2.07 and 1.28, which was not traced. Announced revocations never pass through a run.

The scenario `subkey-in-backlog` ran once with each build, side by side on four cores at a load of 100. In its eight meetings the subkey was revoked after a median of 630 ms with runs and 550 before, and at worst after 2,250 and 1,370.
The meetings carried 5,350 and 5,660 facts on average. Its first meeting took 800 ms in another run with runs, where it took 2,250 here. So that needs an idle machine.

## The other side of that trade-off

[A patch](../rejected/revoked-subkeys-first.patch) ranks the revoked subkeys that the search finds as news, so that they go first and end their run. A meeting of 150 each way then took 31.5 syncs in place of 14.8, and one of 30 facts 9.75 in place of 7. CPU rose from 82 to 85 ms in the first, and not in the second.
How much sooner they are in force was not measured, and no test was run with it. It is not the default: it doubles the syncs of every meeting, to gain a quarter of a second for news of other teams that has been on its way for minutes or hours.

## Other options

| option | why not |
| --- | --- |
| The first prototype: the sender holds the commit back, and doubles its window | 51 KB went ahead of the first questions, and a link that fell silent kept a revocation until the idle timeout |
| A rule that the receiver applies alone | Not built. It would delay the acknowledgements that clock an older sender's window of 11 KB, so the link would idle in each window. And it cannot tell a device's revocation from a subkey's without unpacking, so revocations from older peers would be slower than before |
| Unpack and check each message as it comes, and put off only the commit | Not built. Small batches make signatures dearer, and unpacked facts may be held only during a turn |
| Every roster of the two devices' teams ends a run | Built. Busy teams meet often, and the early acknowledgement ends the other side's run too: 30 to 34 syncs in place of 29. Only removals do so now |
| An acknowledgement does not end a run | Not built. Retries and probes would wait for it |
| Resident filters for the index's ids | Not built. They could save the probes below, 5 ms at most. They take 3 to 6 MiB of an idle device's 16 |

## What is left: the profile

Of 79 ms for both sides. No single cause is left, and [another allocator](cost-of-a-meeting.md#what-failed-and-wrong-guesses) breaks the limits on memory.

| | ms |
| --- | --- |
| signatures, already in one batch for each side | 14.6 |
| staging and indexing in the commit; its writes and syncs | 7.1; 3.0 |
| unpacking: finding signers and earlier rosters | 6.7 |
| packing and the fair queue | 6.5 |
| finding the difference, of which probing the index is 2.1 | 5.8 |
| probing the index ahead of the commit | 3.6 |
| flushes and other maintenance | 6.7 |
| the daemon's main thread, with the benchmark's own requests | 5.6 |
| the handshake | 2.4 |
| all else: frames, system calls, threads, sums | 17 |

At a depot with 10 callers, packing was 16%, decoding differences over 20%, its own commits and checks 17%, and maintenance 9%. It decodes anew for every message of 48 cells, and that is the next thing to try.

**Wrong guesses.** We expected 10 ms from fewer wake-ups, as in the prototype, and found about 2. We expected revoked subkeys to be spread evenly over a meeting, and so to lose little. In the tests' small world most came in its first third.
A first test of mid-meeting revocations compared six moments with and without runs. It failed by what happened to be in the link at those moments, and was replaced by one that cuts the link just before the revocation is in force.
