# The processor's time, and idle memory

## The problem

The second design needed 30 s for a week's backlog on a fast link, where the first had needed 9. One more fact in a flooded team cost up to 4.1 times as much as in a quiet one, and 64 hostile peers left an idle
daemon with 31 MiB. We profiled with `perf record -g` on a build with frame pointers, with 3 million facts in each store.

The machine had 32 cores and a load of 45 to 80, so **times by the clock are upper bounds**, and we compared processor time, old and new in turn. Each figure in a list is one run.

    meetsync-lab bench catch-up --no-empty --cores 4
    meetsync-lab bench budget --facts 3000000 --only meetings,liars
    meetsync-lab bench trust
    meetsync-lab bench thief --attacks crowd,eight-sponsors

## Asking whether a key is revoked

Every fact asks that of each key on its chain, several times. A large run's Bloom filter stays on disk, so each question was a system call for each large run: 18% of the receiver's time in catching up, 29% of the sender's, and 13% of an ordinary meeting.

| option | |
| --- | --- |
| remember which keys are not revoked | Not built. That is a verdict, and every commit would have to keep it true |
| load the revocations' part of each filter | Not built then, since it grows with the store. [Now](#a-weeks-backlog-again) it is, up to a limit |
| **each large filter keeps its last 4,096 answers** | Chosen. The file never changes, so no answer can go stale. It takes 32 KB for each large run and no lock, and serves the lookups of ids too |

| processor time | before | after |
| --- | --- | --- |
| catching up on 140,000 facts, s: the receiver's meeting | 13.5, 13.7, 14.6 | 9.2, 11.1, 9.4 |
| the sender's | 9.4, 9.6, 10.2 | 6.2, 7.3, 6.5 |
| a meeting of 300 facts, both sides, ms: unshaped | 80, 71, 64 | 67, 60, 58 |
| on the standard link | 95, 95, 91 | 97, 83, 91: within the noise |

The question is now 4 to 6% of each. An earlier pair of runs gained less, 7% and 12%, and against the time for signatures in the same run, 14% and 19%.

## A week's backlog, again

It still took 9 to 11 s, with both daemons on the same four cores. The receiver's meeting thread was busy for all of it, and the profile was flat. Signatures are 4.5 s of the two sides' 19, so four cores cannot do much better than 5.
But the usual message has about 220 facts, and below 256 one thread checked them all.

Other work shared the machine, and one program's time varied by 40%. So we ran the options in turn, and compared the time by the clock with the sender's processor time. Parts of one run are from single profiles.

| option | | |
| --- | --- | --- |
| check signatures and look ahead in jobs of 80 facts, while the rest is unpacked | the meeting's thread is left with a quarter of them | kept |
| jobs of 32 or 40 | signatures take up to a quarter longer, and the meeting is no shorter | no |
| commit the first half while the second is checked | 1.40 and 1.21 times the sender's time, against 1.42 and 1.24, for more syncs | **tried, and taken back** |
| the daemon answers for as long as it has just read | 460 facts in a commit, not 320; 1.40 and 1.21, against 1.50 and 1.30 | kept |
| pack a roster against its neighbour. The shortcut expected ascending versions, and never applied | the sender's searches for rosters take 0.2 s, not 0.8 | kept |
| load the revocations' part of a filter, up to 768 KB; keep 32,768 answers; remember the last live chain | about 0.4 s on the sender, and less on the receiver. With larger caches, 1 to 2 MiB more | kept |
| walk to the nearer running total of a sum | sums take 30% less | kept |
| the meeting's lookups by name on several threads | 7.2 and 7.1 s, against 7.4 and 7.3: within the noise | no |
| a longer window and lookahead, larger slices, sealing less often, more heaps | nothing beyond the noise | no |

| the scenario's fast meeting, s | before | after |
| --- | --- | --- |
| the sender dials | 9.6, 19.0 (busy), 9.6 | 7.2, 6.7, 7.4 |
| the receiver dials | 9.0, 10.6 (busy), 9.3 | 8.1, 6.3, 7.3 |

The second column also has the guesses and the streamed sketch, which came in between. The receiver's peak is 28 MiB.
Its thread is still the limit: 2 s of unpacking and checking, 2 of committing, 1 in the allocator, and 1 of sums, or 2.5 if it leads. Less needs that thread's work split across calls, or an index with fewer runs to search.

## After an admin's revocation

Sums over a subtree that is being retired were not the cost: 3 to 5 ms for each answer. The cost was a round trip. The follower counted a revoked admin's former items one by one, gave up after 16,384, and divided the span.
Now the commit keeps the tally of that subtree in memory, for the last eight admins. Revoking the busiest admin takes 0.3 ms more of the processor for it, 1.9 times a device's where the target is 2.

With the tally, the leader's second question only sends a second sketch. Three such meetings of 300 facts took 553, 529 and 522 ms with that question, and 486, 476 and 458 without. Others take 460.
The commit of an announced revocation is 0.3 ms of the processor, and then two syncs. We left it alone.

## Exact sums for allowances

The benchmark already met its target (1.03 to 1.25 times), since what the operator hands in over an allowance no longer counts against the subtrees above. But it put no new fact *inside* a nearly full subtree.
There each commit still searched every run for the exact sum and the allowance. The flood `own-admin` now shows that case.

| option | |
| --- | --- |
| each run remembers its sums | Not built. It leaves the part of the index that is in memory, and the search for the allowance |
| **hand the figures from one commit to the next** | Chosen. A commit kept them exact already. They are handed on only after it is durable, and taken only if the log still ends where it did. With over 256, they are dropped |

One more fact there cost 1.91, 1.93 and 1.71 times one in a quiet store, and now costs 1.08, 1.09 and 1.09 (a flood of 250,000, which fills the allowance). Beside each of the eight floods of a million it costs 1.03 to 1.28 times. The target is 1.5.

## Cutting the second copy

When the file reached 16 MiB, the next commit chose what stays, which takes several lookups for each of 80,000 revocations. That commit could be an honest one, and all others waited for it before they were acknowledged.
Now maintenance chooses, without the file's lock, and then drops only the keys that it has judged. Commits go on appending. One still cuts the file itself at 20 MiB, so the size is bounded if nobody calls `maintain`.

One thread added 135,000 revoked devices to an empty store, another an honest one every 20 ms, and three did maintenance:

| | before | after |
| --- | --- | --- |
| the slowest honest acknowledgement, ms | 1,498, 3,694, 1,752 | 181, 184, 181 |
| the whole flood, s | 20, 43, 22 | 14, 26, 15 |

What is left is reading and writing the file under its lock. The revocation is in force before that wait. The simulator never fills the copy, so only `store/second_copy.rs` in the library's tests covers the cut.

## Marks in the commit

64 revocations of keys with eight sponsors each held the commit lock for about 45 ms, and four meetings can queue for it. With `crowd`, an honest revocation waited 149 ms at the median.

| option | |
| --- | --- |
| mark 2 slots in the commit instead of 8 | **Tried, and taken back.** The wait fell to 10 ms, but the work only moved: a revocation brought by a meeting took up to 1 s, and in the simulator a witness with marks left to make kept a device unconfirmed |
| search for marks below a key only where it has enrolled someone | Kept. It halves the searches for a member that has signed nothing, but measured alone it was within the noise |
| a revocation counts as eight facts towards a commit's turn, and a group has ten facts at most | Kept. With the row above: 28 and 35 ms at the median, and 58 and 105 at most |

## Idle memory

After the lie `deep-spans`, glibc had 7.8 MB in use, and 21 to 24 MiB stayed resident. So nothing leaked. Caches, the newest part of the index and the agreements had been allocated in between what the liars held,
and each small piece kept a whole page.

| idle MiB, the worse of one core and all | `deep-spans` | `agreements` |
| --- | --- | --- |
| before | 23.8 | 30.7 |
| jemalloc, with two arenas and no delay in giving pages back | 20.1, and a peak of 60 | 27.1, and a peak of 55 |
| drop the caches | 14.6 | 23.4 |
| **and write out the index, and free and remake the agreements** | 6.8, 7.8 | 9.0, 10.4 |

That is `Device::release_memory`. The daemon calls it only when it has been quiet for 2 s and still holds over 14 MiB, since empty caches make the next meetings dearer. After the other four lies it holds 5 to 13 MiB,
and the highest peak was 46 MiB. An app that embeds the library must call it itself.

## Left as it is

- **The consent in a revocation is checked again**, although the store has checked it in the enrollment. Skipping it would be sound if the bytes are equal. But it saves 15 µs: a revocation takes 54 alone against 39 for a fact with one signature, and 22 against 7 in a batch.
  That is about 1% of a meeting, and 3% of the 470 to 550 µs that revoking takes, before two syncs of the disk. And `Verified` would come to depend on the store.
- **A question** with 3 million facts costs 1.4 to 1.7 times one with 100,000, before and after. The target is 2.
- **The first sums of a meeting** come from totals in memory, and do not show in the profile. The sums of slices are 10% of the receiver's time in catching up and 18% of the sender's, mostly in walking to the next stored total. More totals would change the index's format.
- **The ordinary meeting still costs 5 to 7 times its signatures, and 8 to 10 on the standard link. The aim of 3 is missed.** The profile is flat: signatures 15%, the allocator about 10%, finding the enrollments that packed facts name 9%,
  the writes and syncs of commits 8%, finding a roster to pack against 8%, and filing 7%. The standard link brings facts in small pieces, each with its own batch and commit.
