# The costs that still miss, and 30 million facts

[The run against 0.1.0](../checks/speed-against-0.1.0.md) missed most targets for cost. This is a search for what else could be had.
**It gained a tenth to a third in several rows, and moved none to its target.** [The last table](#every-row) has each row and its reason.

The machine had a load of 40 to 135 on 32 cores, and no counters for instructions. So builds took turns, meeting by meeting where that was possible, and only CPU time and counts are compared.
Long runs drift by a tenth or more. Every meeting's facts and every question's answer were checked.

## What each change gained

| change | figure, at 3 million facts | before | after |
| --- | --- | --- | --- |
| a view is one pointer, where a clone touched two dozen counters | a meeting of 0; 30; 300 facts, mean CPU ms of 15 | 4.05; 14.7; 49.6 | 3.84; 13.7; 46.4 |
| no thread looks for a handover while the caches show a single enrollment | threads that one side starts in an idle meeting | 3 | 1 |
| a verdict stays on the API's thread if the page cache has all of it | a first question about a key, CPU µs | 181 | 126 |
| `import` has four heaps, syncs its note beside the next commit, and with `--yes` asks about no key. The list of orphans reads no record for a revoked subkey | the log's first 100 MiB, CPU s, one run | 47 | 35 |
| [the orphans lie in one block](../bugs/bug-1310-orphans-in-memory.md) | MiB with 140,000: idle; peak | 45; 69 | 28; 55 |

In `import`'s profile the questions about keys had been 3%, and the list 5%. Sixteen heaps alone had saved 15%. A whole import still peaks at 43 MiB.

Not measured apart: a short meeting starts one worker, not two. A busy leader finds other meetings' changes in the newest entries (3% of a depot's profile before). Sums do not merge the memtable's layers, and a sketch walks each decoded id once.

| all together, with the other changes of those hours | before | after |
| --- | --- | --- |
| a meeting of 0; 30; 300 facts, median CPU ms of 21 | 4.30; 13.7; 53.5 | 3.49; 12.2; 45.6 |
| the depot, CPU ms a meeting, one run each | 46 | 33 |
| a warm start and its meeting, CPU ms | 70 | 65 |

The depot's gain is overstated: other programs' disk interrupts were 15% of its first run and 10% of its second. Beside its unchanged curve arithmetic it gained about an eighth.
Its 60 visitors had only three cores, so its rate could not be measured. In an earlier run of the code before, 5 of about 120 meetings were cut; the cause was not looked for.

**Reading without waiting.** The API's thread also accepts peers, so it may not wait for a disk. It now asks first whether the bytes are cached (`File::is_cached`, by Linux's `RWF_NOWAIT`), for at most 128 steps, and otherwise passes the question on as before.
It then reads them a second time in the usual way. Keeping the first read would save a few µs, but would be a second path past retries, stand-in sectors and the tests' failing disks. With no check at all a question took 106 µs where it had taken 204, so 60 was out of reach anyway.

## What failed, and wrong guesses

| option | a week's CPU at the receiver | peak; idle MiB | verdict |
| --- | --- | --- | --- |
| glibc with two heaps | 13.4; 13.4 s | 36; 12 | kept |
| mimalloc (branch `tried/mimalloc`) | 11.1; 11.3 s | **80; 22** | It breaks both limits, and gains nothing in a short meeting |
| mimalloc that gives pages back at once | 11.4 s, beside glibc's 11.6 | 53; **17** | The gain is gone |
| glibc with eight heaps | 12.0; 10.9 s, beside 12.0; 13.6 | 44 | A crowd of liars [took 81 MiB with four](budget.md#sixty-four-hostile-peers), so only commands get more |

- **AVX-512 and fat link-time optimisation,** in one build, took the receiver's week from 9.0 to 7.9 times its square roots, which neither touches. The curve fell from 2.4 to 1.75, which is AVX-512's 7%, and all else from 6.6 to 6.2.
  That build took 18 minutes where the usual one took 4, since most of it is on one thread. AVX-512 is still on `tried/avx512`, and helps no phone.
- **Describing the API's endpoints on another thread** while the store is opened should have saved a start 4 ms. Forty starts of each showed nothing, and it was taken out again.
- **A standing pool of threads** was not built. A receiver of 30 facts started nine threads, and three of those were needless. Four of the others are its commit's syncs.
- **Fewer allocations:** a fact takes about 60 at the sender and 70 at the receiver. The index's leaves are 5 and 9 of them, and the sender's fair queue 6. No other caller has 4.
- **At the depot** we expected the reply to the announcement and the late facts to be 27% each, as in an earlier profile. Here the late facts were 2% and the reply under 1%. Packing was 18%, decoding the difference 16%, the allocator 13%, and the kernel 35% in all.

**Why four cores give only twice one.** The sender is one thread, and takes 3.5 to 4.5 s for a week. In steps of 100 ms it was busy between a quarter and all of the time, and checking never had more than 1.5 cores.
The two take turns, which fits the protocol's limit of 4,096 unacknowledged groups: that is 100 ms of the sender's work, about as long as the receiver's pipeline takes.

## Ten and thirty million facts

Each ran in turn with 3 million facts and the same build, whose figure is in brackets. The two ran at different times, the first before the changes above, so compare the ratios.

| | 10 million | 30 million | 30 against 10 |
| --- | --- | --- | --- |
| a meeting of 0 facts, CPU ms | 3.62 (3.76) | 3.62 (3.44) | +9% |
| of 30 | 14.6 (13.7) | 14.6 (13.4) | +2% |
| of 300 | 53.2 (49.8) | 57.2 (49.2) | +9% |
| its receiver's reads | 3,151 (2,429) | 4,884 (2,375) | +59% |
| `status` after that, CPU ms | 6.0 (6.7) | 9.0 (7.3) | **+39%** |
| `status` after an idle meeting | 0.71 (0.75) | 0.65 (0.60) | +14% |
| a question by the API, CPU µs | 244 (229) | 178 (158) | +6% |
| the receiver's idle; peak MiB | 9.4; 19 (8.9; 19) | 9.8; 21 (8.8; 19) | +5%; +10% |
| a warm start and its meeting, CPU ms | 70 (70) | 79 (61) | +30% |
| the same until idle | 171 (145) | 246 (132) | **+58%** |
| a cold one, MiB read | 28 (19) | 45 (20) | **+52%** |
| the same until idle | 254 (92) | 689 (93) | **+168%** |
| a backlog of 28,000 facts, the receiver's CPU s | not run | 5.6 (4.3) | |

**The claim holds for a meeting, a question and memory, and [fails for a start](../bugs/bug-1470-a-start-grows-with-the-store.md).** `status` after 300 facts is over 30% too, with a third more reads.
The temporary filters' cap does show in a backlog, at 16 reads a fact in place of 8. The caches of cards and signers were not put to the test: these worlds have more facts, but the same 40,000 devices. No job on a whole store ran at these sizes.

## Every row

"Quiet" is [`c36e6ad0` on an idle machine](../checks/speed-against-0.1.0.md), on which 0.1.0 took 1.6 times as long for a week as where the targets were set. "Since" is the change in CPU time above. No time by the clock was measured again.

| | target | quiet | since | met | why not |
| --- | --- | --- | --- | --- | --- |
| a week, 4 cores | 3 s | 7.8 | none shown | no | The sender's one thread takes 3.5 s or more, and both sides together 14.6 s of CPU |
| with fsyncs of 10 ms | 4 s | 8.5 | | no | The same. The syncs add only 0.7 s |
| on one core | 8 s | 15.4 | none shown | no | Signatures are 33%, the commit 12, the link 11, unpacking 10, the allocator 10, merges 9 and lookups 8 |
| an empty device | 55 s | 111 | | no | The sender's thread alone takes 65 s |
| `provision` | 45 s | 88 | | no | About 200 s of CPU, so 50 s on four full cores |
| `import` | 55 s | 132 | −25% | no | 265 s of CPU on the busy machine, and only one part is checked ahead |
| `audit` | 40 s | 44 | | no | 119 s of CPU, 60% of it signatures |
| `export` | 15 s | 13.5 | | **yes** | |
| `compact`, nothing to drop | 45 s | 5 | | **yes** | |
| `compact`, some cut off | 45 s | 57 | | no | One thread indexes for 39 s, after the search for a fact to drop |
| a meeting of 0 facts | 2 ms | 3.2 | −19% | no | Nearly half is the kernel: the socket, a thread and waking. The handshake is 15%, and the measurement's own request is in it |
| of 30 | 6 ms | 12.5 | −11% | no | An idle meeting, and then the six syncs with their two new files and four threads (about a fifth), unpacking and lookups 10%, signatures 9% |
| of 300 | 28 ms | 54 | −15% | no | Signatures are a fifth to a quarter, and 3,200 scattered reads with their searches as much again |
| fsyncs for 300 facts | 6 | 6 | | **yes** | |
| a depot's meetings a second | 100 | 32 | about −12% | no | That allows 10 ms a meeting, which is what a lone sender takes for 300 facts, with no commit and no slow link |
| a warm start and meeting | 60 ms | 75 | −7% | no | Taking 300 facts with empty caches is 42%, on one thread. Opening the store is 22%, mostly its unflushed facts |
| a cold one | 16 MiB | 18 | | no | Each new or unflushed fact reads a few pages of each large table. The second copy's check then reads 60 MiB |
| bytes a fact | 260 | 320 | | no | [233 cannot be rebuilt](whole-store-jobs.md#the-bytes-of-a-fact), and the ids take 32 more |
| a question, library | 20 µs | 4.6 | | **yes** | |
| a question, local API | 60 µs | 202 | −30% | no | Each key is asked about only once, which takes 11 reads. Busy keys [took 35 to 54](starts-and-questions.md) |
| idle; peak; `audit`'s peak | 16; 64; 128 MiB | 12; 56; 64 | | **yes** | But for bugs [1310](../bugs/bug-1310-orphans-in-memory.md), [1290](../bugs/bug-1290-an-audit-on-a-tight-disk.md) and 1311 |
| the same at 10 and 30 million | within 30% | | | in part | A start and `status` after new facts are not: see above |

[On the last code](../results/release-0.2.0/README.md#costs) the same rows miss. So does a phone that keeps one team, with 47 to 63 MB against 30: [its store takes 25 to 41, and the room for revocations 21](partial-devices.md#measured).
