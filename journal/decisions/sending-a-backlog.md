# Sending a backlog

## The problem

A week's backlog, 140,000 facts among 3 million, should cross a fast link in 3 s. That leaves each side about 15 µs a fact on its one thread.
The sender took 64 µs and 14 reads a fact, and the receiver 12 µs for the sums of spans.

| the sender's time, before | share |
| --- | --- |
| looking up each short id in every table, and reading its record only to learn its address | 35% |
| reading and packing | 28%: 8 of them to find each roster's base, and 4 in the fair queue |
| sums of spans | 16% |

**All figures are from a busy machine** (32 cores, a load of 50 to 60), in single runs with both daemons on the same 4 cores and no link-time optimisation.
The same build had taken 52 µs on a quieter one. Processor time drifts by a tenth from run to run, and the clock by half. Counts do not drift.
Some runs had their syncs turned off, since other work kept the disk busy.
After each backlog a second meeting had to move nothing.

## The choice: no stream, and no new message

| option | why, or why not |
| --- | --- |
| Stream the newest tables unasked, and reconcile the rest | Not built. A wrong guess costs the fact's 132 bytes, where a sketch corrects it for 17. A device that has had half of the week in short meetings would be sent that half again. It needs a second path through the fair queue |
| Send no sketch, and check the guess by the digest | Not built. It halves the receiver's sums only if the guess is exact, as in a benchmark. Two devices get the same facts in different orders, and marks bring their enrollments ahead of the rest, so nearly every slice has misses |
| **Larger slices, which rest on the guess that exists** | Chosen. A slice's sums cost the same whatever its size, since they read only its edges. A sketch shows at most about 1,400 items, but it only has to show where the guess is wrong |

So the sender does read its newest tables in order of address, but a slice at a time, and a sketch corrects each before a fact leaves. A wrong guess costs what it did: one more round trip, and the cells that a plain sketch would have had.
Only a slice above 1,400 can then fail. That wastes 22 KB for each slice under way, once, since the meeting goes on with slices of 640. Below 2.5 Mbit/s slices are as they were.

## What each change gained

A week, where the one behind dials. Each row includes those above it.

| change | sender's CPU, s | its reads | sketches | note |
| --- | --- | --- | --- | --- |
| before | 9.0 | 1,919,000 | | 8.2 s if the one behind listens |
| find the items of a difference in the newest tables (`View::newest_named`) | 5.9 | 920,000 | | 5.6 s if it listens. It then makes 545,000 fewer reads itself, since it no longer reads each fact back for the digest |
| slices of up to 2,048 | 5.4 to 6.3 | 932,000 | | **nothing by itself,** see below |
| the fair queue keeps its children in order; rosters are packed against their neighbours in earlier messages; the window is extrapolated; ids enter a sketch in batches | 4.8 | 696,000 | 503 | By the profiles: the queue 0.34 to 0.16 s, the rosters' bases 0.74 to 0.15 s, and the receiver's cells 0.26 to about 0.17 s |
| waiting slices are joined again, and grow four times as fast as the window | 4.5 | 705,000 | 505 | 546 to 354 sketches if the one behind listens, and 758 to 437 with a round trip of 50 ms |
| a fast window is held for a second | 3.6 | 655,000 | 292 | 118 commits instead of 197. The receiver's commits became cheaper at the same time |
| a message looks each key up once; a faster hash for the facts in flight | 4.4 | 630,000 | | **Lost in the noise:** the receiver, which had not changed, was as much slower in that run. The profile had shown 6% and 2 to 6% |

**The wrong guess was that raising the limit would make slices large.** Three things kept them small.

- A slice is sized by the window, and the window by the rate. A slow receiver therefore got small slices, whose sums kept it slow. With the window's horizon forced to 900 ms, the receiver's sums fell from 1.6 s to 0.6 s.
- The fair queue divides every region in the first moments, before the link's rate is known.
- One commit of over 120 ms emptied the window's history, and halved it.

## Other cases

| case | before | after |
| --- | --- | --- |
| 1 Mbit/s, 6 meetings of `week-behind`: facts in a cut meeting; bytes a fact; round trips to a revocation, at most | 2,303; 144; 1.19 | 2,340; 145; 1.05 |
| 250 kbit/s, 4 meetings of `day-behind-weak`: facts; bytes a fact | 499; 158 | 494; 161 |
| both have news (140,000 and 20,000): requests for more cells | 340, with small slices | 127 |
| 1 Mbit/s, 6 meetings of `small-floods`: honest facts have crossed, in floors; bytes a fact. The whole build differs here, and the earlier run was disturbed | 1.84; 183 | 1.34; 182 |
| the sender's CPU for 0; 30; 300 facts, ms | not measured here | 1.7; 3.3; 9 |
| an empty device that dials (3.14 million facts): the sender's CPU; reads a fact; peak memory | not measured here | 65 s; 3.1; 40 MiB |
| a week with a round trip of 50 ms: the sender's CPU; reads | not measured here | 4.8 s; 631,000 |

The two backlogs on slow links were run before the last three rows of the table above, which do not act at those rates.
Beside a peer without these changes, a week completes in both roles, and costs the sender 4.4 s.

**One flight for an ordinary meeting.** A first window of 11 KiB cut 300 facts into several flights, and each costs the receiver a commit. A link that has carried the opening and a question in 12 ms now begins with 64 KiB.
That is a bet, not a bound: such a link is known to carry only about 0.7 Mbit/s. At that rate a revocation that arrives from elsewhere in mid-meeting would wait 0.7 s, once. Those that are held at link-up go first, as before.

## With the receiver's changes

In one series, with real syncs, a week took 17.4 s before and 6.0 s after: 6.8 s if the one behind listens, and 8.5 s with a round trip of 50 ms. The sender's CPU went from 9.2 s to 3.7 s, which is 26 µs a fact.

Against negentropy, by `meetsync-lab bench alternatives --differences 30,300 --repeats 3`, on the standard link. Cells are seconds, and then the CPU of both sides in ms.
Ours counts the whole daemons, which also answer the benchmark. The rival's counts only its threads that reconcile and store.

| differing facts | meetsync | negentropy | with our packing |
| --- | --- | --- | --- |
| 30 recent | 0.17; 23 | 0.43; 50 | 0.39; 35 |
| 300 recent | 0.48; 122 | 1.70; 263 | 1.11; 105 |
| 30 scattered | 0.17; 24 | 0.61; 68 | 0.58; 65 |
| 300 scattered | 0.48; 115 | 3.49; 297 | 2.90; 180 |

## Tests

- `converging::fast_links` is new. Its first version bounded the sender's reads at a guessed 4 and 5 a fact. It counted 6.2 and 6.7, with the maintenance after the meeting. It now bounds the bytes, and counts the reads of the search apart.
- `shared_keys_cost_no_more_reads_at_another_salt` passes, and has lost its mark. That did not mend bug 1070: salts 2 and 5 still failed, with 7,220 reads against 7,125. So `shared_keys_cost_no_more_reads_at_a_third_salt` is new. [It passes now](salts.md#keys-shared-between-two-floods-bug-1070).
- Three unit tests keep their names, and follow the new figures. `slices_grow_with_what_the_link_carries_towards_this_side` keeps the old ones for marks. `its_room_follows_its_nodes_its_work_and_what_that_points_to` counts the list of turns.
  `its_room_holds_the_hints_and_what_each_state_keeps` puts the hints in their new field.

## What is left

- **The sender is still above 15 µs a fact on this machine.** Reading and rebuilding each record is 28% of its time, sums 18%, and looking up each author 10%. Reading in the log's order would not help, since a slice's records lie 14 KB apart.
  Not tried: reading the next message's records on other threads, or turning a subkey's record into its wire form without rebuilding the fact.
- **If the one behind listens, it looks up every hint,** at about 9 µs each while the largest tables have no filter. It must, or it would ask for facts that it holds as cut off. Searching for a whole slice at once shares the temporary filters of its commits, but gained only a quarter.
- **Where both have news, slices stay smaller** (about 460 sketches, not 230). The follower cannot tell its own few facts from the noise of the leader's many, so its hints are poor.
- **At most 4,096 groups may be unacknowledged.** That is the protocol's limit. If an acknowledgement takes 100 ms, a week takes at least 3.4 s.
- **An idle meeting costs about 1.6 ms a side, and the target is 1.** Its profile is flat: the kernel 35% (a new thread, the socket, waking), the handshake's curve operations and one signature 20%, the allocator 10 to 15%, and the dialer's HTTP request 14%. Reconciling is under 10%.
