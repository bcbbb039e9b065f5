# The simulator, and the bugs that it found

## The problem

The promises must hold when the power fails at any write, files are damaged or replaced by old ones, and peers lie. The bugs there need several rare things at once: many of those below showed in fewer than one run in a thousand.
So the simulator runs the real library on a simulated disk, link and clock, all drawn from one seed, and checks each promise after every step. [docs/testing.md](../../docs/testing.md) says what it simulates, and names the checks.

This entry covers the first two [designs](../README.md#the-three-designs). [small-caps](small-caps.md) goes on with the third.

## Choices

**A loss is excused only if its own bytes were damaged.** A checker that forgives everything on a damaged device cannot test repair. So the simulator compares
the files before and after each injury, and excuses only the facts whose records changed. Bugs 1, 2, 5, 6 and 17 are all losses of *intact* facts.

**Ids collide for real.** Short ids are 8 bytes. A build with weaker ids could leak into the product through Cargo's shared features, and a
man in the middle would never put two equal short ids into one index. So we ground a real pair. With the nonce reused, a try is two hashes
and one multiplication: 2.67 billion tries, 60 CPU-minutes, 6 minutes on 12 cores. That is also what the attack costs a thief. It found bug 8.

**Lying peers need no hooks in the product.** The simulator hands each device its randomness, so it can rebuild both ends' Noise channels, and read and rewrite
an honest device's messages. The library only exposes its channel and message types, hidden from its documentation.

**A wrong guess.** At first the simulator asked every session for bytes at every step. That hid bug 8, because a real app asks only after
something arrives. A scripted test stalled; once the simulator asked as an app does, 137 of 5,000 seeds failed.

## Bugs found

These were in the first design.

| | bug | found by | fix |
| --- | --- | --- | --- |
| 1 | A repair kept records that were only in the page cache, showed them as held, and lost them at the next power loss. | `Durable`, in the first 1,000 seeds | They are written again and synced first. |
| 2 | A repair kept half of a commit: an enrollment, but not the release of what was pending on it. A pending revocation would have waited for ever. | `Durable`, about 1 seed in 2,000 | Such a store is not caught up, and releases what is overdue. |
| 3 | An old index file with a current file's name passed all its checksums. **Verdicts were wrong**, and meetings were falsely complete or never agreed. | `Complete`, `Verdicts`, `Convergence`, 3 seeds in 10,000 | The manifest holds a fingerprint of the index. |
| 4 | The same for a log segment with records of the same sizes: the index led to other facts. | reading the code after bug 3; a script | Each record holds the checksum of the one before (4 bytes), and the manifest holds the last. |
| 5 | An old manifest with an old head hid the newer segments. | `Durable`, 1 seed in 5,000 | A segment beyond the manifest's is damage. |
| 6 | A stray old segment made a repair cut off the current one where they overlap. | `Durable`, 3 seeds in 20,000 | One of them is moved to the end. |
| 7 | Two crashes in a row could tear both copies of the head, on a disk that tears within a sector. | `NoFalseDamage`, 2 seeds in 10,000 | A torn copy is written first. |
| 8 | A meeting **stalled** at the start of the careful descent. One pair of ground ids would have kept two devices from ever completing. | a script with the twins; then `Progress` | The descent asks its first question at once. |
| 9 | A device with two sponsors showed only one chain. A stranger who knew that one to be cut off refused it, and would have every time. | `Progress`, 1 seed in 10,000 | It shows up to eight. |
| 10 | A revocation passed on just after a round closed could make the dialer fail a complete meeting. | `Progress`, 5 seeds in 10,000 | The close does not wait for later news. |
| 11 | A sound snapshot was refused if it had more pending facts than the new device allows. | `Progress`, 2 seeds in 10,000 | The excess is left out. |
| 12 | A peer that sent without listening held 5.8 MB of acknowledgements. | `tests/endless.rs` | It is dropped after 1,024. |
| 13 | A malformed roster entry under a good checksum made a question loop for ever. | the `store` fuzz target | It is damage. |
| 14 | A position near 2^64 in a manifest with a good checksum overflowed in the repair. | the `store` fuzz target | Positions are checked when read. |
| 15 | A change to id lookups and the fix of bug 2, each right alone, broke that fix when they met. | its script, and seed 321 | The lookup passes the missing id alone. |
| 16 | A meeting ended **complete without a revocation**. It had gone along in a group that failed, and by the retry another revocation of that key had taken its place. | `Complete`, 2 seeds in 100,000 | What drops out of a group is queued again. |
| 17 | A pending fact was forgotten when an old segment brought back what it lacked. | `Durable`, 3 seeds in 100,000 | It stays filed as waiting. |
| 18 | The fix of bug 7 was half of one: a power loss can land the two writes in either order. | `NoFalseDamage`, 2 seeds in 100,000 | The mended copy is synced first. |
| 19 | A liar that closed a round and refused in one breath left a device fresh by a meeting that showed only as refused. | `Freshness`, 2 seeds in 100,000 | That round does not count. |
| 20 | A count near 2^64 in an index with good checksums overflowed in a meeting. | the `store` fuzz target | It is damage. |
| 21 | A device that had not caught up **made its peer fresh**, in the second round of the meeting that caught it up. The simulator excused it. | the [history checker](real-faults.md) | It vouches only if it had caught up before the meeting. The simulator now fails 106 of 2,000 seeds on it. |
| 22 | A burst of one author's revocations hid another's of the same key from the event stream. | the history checker | The burst is left out first. |
| 23 | A liar's empty piece of a sketch took a counter below zero: a panic where arithmetic is checked. | reading | It ends the meeting. |
| 24 | A log file from another history that ended at the very byte that the head names was taken as it was, and a revocation was **lost unnoticed**. We knew of this and had left it, thinking it far-fetched. But facts come in few sizes. | `LossNoticed`, seed 59,930, once other changes had reshuffled the seeds | The head holds the last record's checksum. |
| 25 | A liar named a whole lane as a flood. Later a real flood inside it made that hint plausible, so **all that was honest in the lane waited**, and the meeting was called honest. | `Complete`, seed 107,700 | A wide hint is dropped if one child could explain an eighth of its backlog, and both sides must agree to it in every round. Nor is its key warned of for the narrower flood. |
| 26 | A repair took an old manifest's word that the device had caught up, though the head was older still. | `LossNoticed`, seed 113,860 | Such a head vouches for nothing. |
| 27 | A meeting that was still in its handshake outlived a repair, which had lost the peer's revocation. | `Admission`, seed 193,155 | No meeting outlasts a repair. One that begins after it cannot know either. |

Bugs 1 to 4, 7 to 10, 16, 18 and 21 to 27 got scripts, and the fuzzer's inputs are kept. Bugs 5, 6, 11, 17 and 19 are guarded only by the long run.
Some other failures were the simulator's own mistakes: [replaced-tests](../checks/replaced-tests.md#the-simulator) has those.

## Reads that fail

An independent check let four reads time out, and a store went from 649 facts to 434, an acknowledged revocation among those lost. We had reasoned that what cannot be read
is as good as lost: a failed read was damage, and the repair stepped over a sector whenever a read failed. The simulator's reads never failed, so nothing tested that reasoning.

Now **only bytes that were read and found wrong are damage**. A read is tried three times, and is then an I/O error that names the file and the place. The same check keeps 649 facts of 649, with 1 to 1,000 failed reads.
Five more places had taken a failed read for an answer: the head's copies, the commits beyond an old head (which were then cut off), a repair's doubts about the log, its syncing of the tail, and the test of a cursor.

| for a sector that stays unreadable | |
| --- | --- |
| give it up after so many tries | No. A card that is loose for a minute looks the same, and the fact may be the only copy. |
| rebuild the index if the sector is in it | No fact is lost, but today's only rebuild is a repair, which stops all answers and leaves the device stale. A timeout must not do that. A rebuild in the background would be right, and is not built. |
| **report it, and go on with all that does not need it** | Chosen. The price is that a person must act, as [the promises](../../docs/behaviour.md) describe. If a start or a repair needs the sector, the device takes no revocation until then. |

`library/store/failed_reads.rs` begins an outage at each read in turn of a start, a seal and merge, a repair, an audit and a snapshot. Ten of its first eleven tests failed before the fix, and one
found a bug in the fix: a repair emptied the head, read it before writing it, and so took an outage for a loss. The simulator missed that, since it lets an injured device doubt itself.

Seeds 0 to 19,999 then passed, with reads failing in 62,522 starts, 16,146 repairs and 8,977 seals and merges. Three bugs were planted:

| planted bug | seeds run | checks that failed (in how many seeds) |
| --- | --- | --- |
| A read that fails is taken for damage. | 500 | NoFalseDamage (150) |
| A repair steps over what it could not read. | 500 | Durable (9) |
| A start takes a read that fails for the log's torn end. | 6,500 | Durable (1) |

The last needs an old head as well, which seeds seldom bring together with an outage. So it is not among the patches, and a test in that file catches it every time.

One more failure, in seed 38,916, had nothing to do with reads. A device was wiped, its provisioning failed halfway, and its manifest from before the wipe came back, so a half-filled store passed for one that had caught up.
[A random number in the manifest and the head](keeping.md#one-life-of-a-store) now ties both to one life of the store.

## The second design

The old checks [took a device's word, and judged an answer only by what that device held](blind-spots.md). Now the simulator notes, for every meeting, what the peer held and the device lacked.
It finds facts in messages by their signatures, so it needs to know nothing of how they are packed.

**Agreement, item by item.** "The answer holds on the union with one witness" is too strict, since a key's slot may be agreed with one witness and its sponsor's with another.
The check is instead that no item which the answer rests on was held by *all* the witnesses that are no older than the answer says. After every call into a meeting, the device is asked about just the things that its peer knows better.

**Believe a status only once it is borne out.** When a device says that it has caught up or is confirmed, the simulator looks for the meetings that justify that. Only then does the device count as a witness for others.

| bug | found by | fix |
| --- | --- | --- |
| Two facts whose ids begin alike never crossed, and their span was never agreed again. The last resort was a list of short ids. | `Progress`, `Convergence`, 48 seeds in 999 | If the lists are equal and the digests are not, those few items are all swapped. |
| A revocation that came from elsewhere was passed on while the peer still waited for the chain, which ended the meeting. | `Progress`, 15 in 2,999 | News waits until the peer has joined in. |
| A declined group of two counted as one fact taken, so it was sent again 549 times. | `Progress`, 1 in 999 | Every fact of the group is counted as lost. |
| That count could then fall, and the leader panicked on the subtraction. | `NoPanic`, 2 in 8,000 | It saturates. |
| A second attempt sent a fact that had been cut off since the first. | `CutOffSent`, 8 in 2,999 | Each attempt checks again. |
| A pending fact that a meeting released was packed at once, and left after it had been cut off. | `CutOffSent`, 1 in 8,000 | It is packed when it can leave. |
| The leader called a meeting complete while the revocation of a key that it had just been shown was still on its way. | `Complete`, 4 in 2,999 | The outcome waits for that acknowledgement. |
| A first witness with two sponsors confirmed itself. | `CatchingUp`, 1 in 999 | No key that is enrolled in the doubted branch confirms. |
| A full subtree kept out the revocation of a trusted key, if that named a guardian or a second enrollment which was missing there. | `RevocationKeptOut`, 2 in 2,999 | The last 64th of an allowance is kept for those. **A thief can use that up.** The device then still says no yes in that subtree. |
| A revocation that named an enrollment in a full subtree kept its own author's span from ever being agreed. | `Progress`, 1 in 999 | The meeting gives up on that fact alone. |
| Declined facts counted against an allowance for the rest of their commit, so repeating one made a subtree seem full. | reading the code | They are taken off again. |
| The leader widened a span to a subtree that had been cut off, cut that up around a full subtree in it, and widened the pieces again, **for ever, inside one call**. | a run that never ended, 1 seed in 2,000 | Such a span is not widened. |
| With forged sums in its index, the leader asked the same question until its patience ended. | the `store` fuzz target | A span whose items still count is not widened, and a large one that cannot be divided is given up. |
| A peer whose last facts revoked it got an acknowledgement and a complete meeting, not a refusal. | `Admission`, 1 in 1,500 | The peer is judged again after each commit. |
| A process was killed between renaming a new second copy into place and syncing the folder. The next one appended a revocation to that file and synced it, and a power loss then brought back the old file. With an old copy of the store, **a revoked admin was trusted again**. | `RevocationKept`, 1 in 5,000 | A start syncs the copy and its name before it relies on them. |
| A key that one sponsor had enrolled both with and without a limit was held to the limit, since "no limit" and "no enrollment found" were the same value. | `Progress`, 1 in 5,000 | They are told apart. |
| One side held a cut-off revocation of a key, and the other a live enrollment. If the first got that enrollment from a third device midway, the peer's copy was not new, so the revocation stayed behind and **the peer said yes on this witness's word**. | `Agreement`, `Complete`, 2 in 8,000 | Every open meeting passes on an enrollment that comes after its key's revocation, wherever it came from. The last 16 are remembered, so a thief who meets the same device at that moment could crowd one out. |
| A trusted key's revocation named a cut-off enrollment in a full subtree, which travels with the revocation that ends it. The taker had another of those, so this one was charged in full, and **kept the whole group out**. | `RevocationKeptOut`, 1 in 8,000 | What must go along with a needed enrollment may use the reserve too. |
| A revocation that a probe had asked for went first, but in one message and one commit with 23 facts of junk. | the script that cuts a meeting inside a flood | A message ends where the answers to a probe do, and no large span starts until the first are acknowledged. |
| Honest facts in one span with a flood waited for room to divide it, although the leader could do that without asking. | the same script | The part with most of the leader's items is divided at once. Doing so for every large part cost a quarter more reads beside 32,000 shared keys. |
| Two meetings with one witness that began at the same moment were taken for one, so the slower took back what the other had agreed. | `Lapse`, 59 in 12,000 with the next | An agreement carries its meeting's salt. |
| A peer's word that a subtree is full took back what that meeting had agreed there. | `Lapse`, 15 in 10,000 | Only a revocation that the device itself declined does. |
| A sum of forged counts overflowed while a span was divided. | the `store` fuzz target | It saturates. |
| A tally was decoded with spare bytes in it. | the `sums` fuzz target | It is refused. |
| A device with a second sponsor was refused when the only chain that its peer knew fell in the middle of the meeting. | `Progress`, 3 in 24,000 | The exchange waits while it is asked for its chain. A peer is asked only once. |

One failure was never explained. In seed 111,863 an enrollment outside a full subtree did not cross. That part of the meeting has since been [replaced](revocations.md).

## Planted bugs

A check that cannot fail proves nothing. So `scripts/plant-bugs` applies each patch in `crates/meetsync-sim/planted`, and runs seeds until one fails. Of the second design's 36, 34 were caught within 100 seeds, and the others within 400.
The rate differs widely. These are the extremes:

| planted bug | seeds run | checks that failed (in how many seeds) |
| --- | --- | --- |
| A commit does not sync the log. | 100 | Durable (34), NoFalseDamage (63) |
| A batch with a bad signature is taken whole. | 100 | OnlyValid (56) |
| A device does not doubt the branch of its first witness. | 100 | CatchingUp (49) |
| A key is called trusted on an agreement about anything. | 100 | Agreement (1), Lapse (1) |
| A full subtree keeps out what the revocation of a trusted key names. | 300 | RevocationKeptOut (1) |
| Only devices are held to their allowances. | 400 | Allowance (1) |

One more, that a device does not probe a full subtree, was **not** caught in 2,000 seeds: in stores this small the revocations cross before a subtree is found full. [The later simulator](small-caps.md#planted-bugs) catches it.

## The long runs

These are of the first design, with overflow checks on. 100,000 seeds take 80 CPU-minutes. A change to the sources reshuffles the seeds' stories, so a clean run vouches only for its own commit.

| commit | seeds | failed |
| --- | --- | --- |
| the first long run | 0 to 99,999 | 9: bugs 16 to 19 |
| after those fixes, and again at `a6682ac` | 0 to 99,999 | none |
| before `c797c89` | 0 to 99,999 | 1: bug 24 |
| `c797c89` | 0 to 199,999 | 3: bugs 25 to 27 |
| `ec13cb6` | 0 to 299,999 | none |
| **`4bf7b3e`**, once, by an independent check | **0 to 399,999** | **none** |

Nobody had run the last 100,000 of those before. Bugs 24 to 27 each showed in one seed of 100,000 or more, so rarer ones may remain.

Seeds 0 to 99,999 of the last run had 1.36 million meetings (74,766 with a lying peer), 1.13 million power losses, and 477,982 cases of damage with 166,419 repairs.

**Random seeds covered floods thinly.** Of the 500 seeds in the tests, only one had a meeting end beside a flood, and by accident. So a script now cuts a meeting inside each kind of flood.
That was still not enough: this design passed all of the above, and [was then broken in ten ways](blind-spots.md).

## The fuzzers

At `4bf7b3e` each fuzz target ran for 10 CPU-minutes from fresh first inputs, with **no finding**. Until then only `store` had had any (bugs 13, 14 and 20).
It is also by far the slowest, since each input opens a store, mends it and holds two meetings, so it is the likeliest to have more. It tried 21,871 inputs, where the others tried 164,296 to 62 million.
