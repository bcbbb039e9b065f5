# Small caps: making the simulator find what an independent check found

## The problem

An independent check got six wrong answers from the second design, and froze, filled or silenced a device with one stolen key.
Below, W1 to W6 are those wrong answers, and T1 to T4 are a thief's other attacks; [revocations](revocations.md) and [caps](caps.md) tell how they were mended.
The simulator had found only one of them (W2), in 3 of 132,000 seeds. [docs/testing.md](../../docs/testing.md) says what it does now. This is why, and what came of it.

## Why it had missed them

- **No list ever overflowed.** A seed has a few hundred facts, and the caps were 64 and up. Now two seeds in five draw the caps from 1 to 4.
- **Nobody counted work.** Now each end of a meeting has a bill, and the prices do not depend on the store.
- **Its thieves were too simple.** Now they state allowances, fill puppets, give keys dead sponsors, repeat themselves, and time facts against other meetings.
- **Its excuses were wider than their cases**, as below.

## The excuses

| it used to excuse | now |
| --- | --- |
| a revocation that stayed behind, if its holder had no live enrollment of the key (W3) | gone |
| a revocation, also a root's, that named a fact in a full subtree (W1) | gone |
| a second copy that was skipped after a failed read | gone, with bug 2 below |
| a failed read that was called damage | gone; it must be a disk error |
| whatever the operator had ever offered, the device had lost, or a snapshot had held, against the checks of allowances and of what is taken | only what was pending on the disk just before that call |
| the second copy, for a key that was not trusted when it was revoked | every revoked root, admin and device |
| any subtree of which seven eighths had been offered, as full | only one in which an offered fact did not fit, to the byte |
| an incomplete meeting or a refusal, if any subtree was full | only that subtree, and only the answers that can rest on it |
| a refusal after any new fact or revocation | only after one that the answer can rest on |

Whether a fact is excess is read from the store, as a claim: the simulator keeps the accounts itself, and demands the same flag.

## Bugs found

All were in the library as rewritten for the revocation that proves itself, and are mended. All but 8, 10, 12 and 13 have a script in `tests/sim/found/`, which fails without the fix.

| | bug | found by |
| --- | --- | --- |
| 1 | A subtree stayed known as full after the commit that filled it had failed, so honest facts were held back until a restart. | `Allowance` |
| 2 | A read that failed just after a commit left an **acknowledged revocation out of the second copy**. | `RevocationKept`, once its excuse was gone |
| 3 | A second copy that was damaged while it was being filled was reported as a damaged store. | `Progress` |
| 4 | A witness with more late facts than its cap left a subtree out, but its peer kept what it had recorded earlier in that meeting, and **said yes for a revoked key**. That was W5 again. The first fix also took back a meeting that had begun in the same instant. | `Agreement`, with small caps |
| 5 | A leader that had to thin out its agreement asked about it again until the meeting timed out. | the profile of a slow run |
| 6 | A meeting was called complete, or partial elsewhere, though a full disk had declined the answer about a key. | `Complete` |
| 7 | A subtree that got room in mid-meeting was complete, but not vouched for. | `Progress` |
| 8 | A follower called a complete meeting cut, since it thought that it owed an answer about a key that was not revoked. | `Progress` |
| 9 | When too many subtrees were full, the wider one that replaced them was not probed, so **the revocation of a trusted key stayed out**. | `RevocationKeptOut`, with small caps |
| 10 | A meeting whose store failed between its last agreement and its late facts was called complete. | `Complete` |
| 11 | A compaction took the first of a fact's two records after a repair, and so changed who paid for it. | `Allowance` |
| 12 | A compaction could drop what tied a first witness to its branch, and that key then confirmed itself. | `CatchingUp` |
| 13 | A leader asked further questions of a follower that had the same items, and both waited. | `Progress`, with small caps |
| 14 | A probe got no answer if the same revocation was on its way, and that attempt was then given up. | `RevocationKeptOut` |
| 15 | A peer whose enrollment a full subtree had declined counted as a witness, though **no carrier could bring its revocation**. | `Freshness`, minutes after the change that caused it |

The first thousand seeds also showed that a device with a full subtree could not meet a stranger, which the second implementation had just found too.

Two things are left as they are. A repair keeps both logs of a compaction that was cut short, and `arrivals` then lists some facts twice.
And an enrollment that a witness gets after its peer has hung up, or before that peer has joined in, can still leave the peer with a yes: nothing can be said in time.

## 200,000 fresh seeds

Each round drew seeds that had never been played, on 24 virtual machines of 8 cores, in under four minutes.

| from seed | failed | the library's bugs among them |
| --- | --- | --- |
| 7,000,000 | 18 | Pending facts were not tried again after a repair. A device hung up before it had checked its peer once more. A widened list of declined revocations was misread. A sweep was skipped after facts came from elsewhere. Released facts cost unpaid reads |
| 8,000,000 | 5 | An agreement covered a subtree that had been left out since (8175787). A device vouched in the very exchange that confirmed it (8135613). A first witness was doubted by a chain that was not held (8034818) |
| 10,000,000 | 1 | **A wrong yes.** A dialer that had only sent facts did not count as having joined in, and so was not told of a revoked key that was enrolled late (10035236) |
| 30,000,000, on `bec78ec` | 4 | Beside a bad sector, each revocation cost two attempts to rewrite the second copy (30122500). No answer was wrong, and no fact lost |

The other failures were the simulator's own. Each change to a check had [an independent check](../checks/replaced-tests.md#the-simulator).

The last of those is guarded by `beside_a_bad_sector_new_revocations_are_copied_without_trying_the_rewrite_again`. A rewrite that cannot read the store is now left to maintenance, and each new revocation is still appended before it is acknowledged.
After the last changes to the simulator, the first 20,000 seeds of that round passed again. The whole round was not repeated.

## Planted bugs

| planted bug | seeds run | checks that failed (in how many seeds) |
| --- | --- | --- |
| The list of facts that came late is cut short at its cap (W5). | 500 | Agreement (1) |
| Each revocation from a peer has all of its key's dead sponsors walked again (T1). | 500 | Work (3) |
| What a key with more enrollments than a cap signs over an allowance is taken for the operator's (T3). | 500 | Allowance (5) |
| An estimate makes a subtree full (T4). | 500 | Allowance (7) |
| A device does not ask for the revocations in a full subtree. | 500 | RevocationKeptOut (1) |
| A device vouches for its peer in the meeting that catches it up. | 500 | Freshness (225) |
| A revocation is declined along with the enrollment that it came with (W2). | 1500 | RevocationDeclined (1) |
| A device says yes for a key whose revocation its full disk has declined (W4). | 500 | RevocationDeclined (6) |
| A device that is asked about a revoked key answers only if it has an enrollment of it (W3). | 500 | RevocationKeptOut (2) |
| Maintenance never finds damage in the second copy (W6). | 500 | RevocationKept (9) |
| A revocation that takes items out of the sums in the middle of a meeting is not passed on. | 500 | RevocationKeptOut (1), CatchingUp (1) |

The other 34 are older, and each was caught within 500 seeds. The runs were on several commits of one hour, while the library still changed.
Two more went with their mechanisms: evidence, and the reserve within an allowance.

Two wrong yeses that an attack found meanwhile were beyond the simulator at first. One, a revocation that cuts off marks while they cross, needs more marks than a meeting has in flight, and is caught since there is a pool of 250.
The other is a revoked key whose slots are not all marked yet. Planted again, it was not caught in 1,500 seeds, although a thief's scheme aims at it. It is not among the planted bugs, and only the library's own tests guard it.

## Every cap

`Caps` had 17 fields, and the library some 300 constants. Another 52 fields now hold those that bear on an answer or a meeting's outcome. No default changed: with the moves alone, 100 seeds kept their fingerprint.

| merged | into |
| --- | --- |
| the queues of the leader and of the search for marks | `queued_spans` |
| the peers whose searches, and whose surveys, are remembered | `remembered_peers` |
| both limits on colliding ids | `id_collisions` |
| the marks read for an account (4 times 1,024) and for a sample (4,096) | `marks_read` |
| three limits on one key's enrollments, in `trust/` | `enrollments_read` |
| the sampled admins and rosters; a fallen key's oldest and other keys; the longest sketch and slice; a survey's two sizes; the loud and quiet rooms | one field for each pair, in the old ratio |

`late_sponsors` and `admin_enrollments` bound a key's enrollments too, but merging them would change a default.

| left out | why |
| --- | --- |
| the limits of facts and of the wire, in `fact/limits.rs` and `meeting/limits.rs` | Both sides must share them. What a side itself names, probes or awaits is in `Caps` |
| `SAMPLE_FACTS`, `SAMPLE_BYTES`, `MAX_QUEUED_ANSWERS` | The peer relies on them, though no message has them |
| windows, weights, timeouts, batches, caches, blocks and chunks | They set only the pace |
| the bounds of an admin's workflows: handover, earlier keys, editing, pages of conflicts | They bear on what is signed or shown, not on an answer or a meeting |
| **real caps, not moved yet:** a refused peer's final and further revocations, the orphans' inquiries and heard pages, the dead keys' `MOST_READ`, the lists of an account, a datagram's timers | Most are wire limits as well, and each needs a second figure for the sender. Time ran out |

The simulator's list (`fleet/caps.rs`) does not compile without a field, and `every_cap_is_shrunk` fails unless each gets down to an eighth.
Each new field is drawn from a stream of its own, keyed by seed, node and name. So old seeds keep their draws, but those with small caps tell another story from the first overflow on. That includes seeds that tests pin.

### What they revealed

Three faults of the library: [1270](../bugs/bug-1270-a-dropped-span-is-never-asked-about.md), which left a trusted key's revocation behind, and [1271 and 1272](../bugs/bug-1271-two-stalls-under-small-caps.md). No seed gave a wrong yes.
Each failure was narrowed down by putting caps back to their defaults, which left one to four.

| seeds | failed at first | after the fixes and the judges' changes |
| --- | --- | --- |
| 1,500 from 0, and then 2,500 | 32 of 1,500, most for the orphans' rooms | 5 of 2,500 after the first fix |
| 1,000 from 1270000000, `--at-home` | 9 | 1 |
| 800 between 1271000000 and 1271000899, `--wide-damage` | 1 | the run of 1,500 was cut short for time |

On the final code, a run of 1,600 seeds from 0 was stopped after 200 s on a busy machine, with no result. Run again in pieces, 1025 of them finished in the time that was left, and 0 failed.
A seed with a flood and a tiny `queued_spans` can be very slow. 1271000400 with `--wide-damage` passes in 142 s, and in under 45 s with that cap at its default. The cause is not traced.

Seeds 1899, and 1270000980 with `--at-home`, fail in the same way without any of this work. Both are refusals, and are [open](../../README.md#known-issues).

### What the judges learned

No test was restated. [An independent check](../checks/jobs-and-tests-check.md) has read these changes. The last column says what changes with the usual caps.

| judge | now | with the usual caps |
| --- | --- | --- |
| `is_past_a_bound` | reads the orphans' rooms and offers from both sides' caps | also knows a subtree's room, of 64 or more |
| the same | counts a key that was an orphan at link-up, unless the taker trusts it (seed 1577) | only past those bounds |
| the contract's limit D | begins at the least shrunk bound. That can be zero, in a tenth of all seeds at most | nothing |
| `may_miss_below` | knows that too many names or sponsors are awaited as a whole subtree | only past 256 names or 64 sponsors |
| convergence | has one more sweep for each meeting's worth of orphans | none, below 512 orphans |
| a ragged agreement | counts `kept_span_bytes` like `kept_spans` | nothing |

### 20,000 fresh seeds

At `ae546e76`, after the work on speed, 10 of 20,000 seeds from 930000000 failed. [The known issues](../../README.md#known-issues) list them, and none is traced. Just before, 4,000 from 920000000 had passed at `e414951a`.
Five were replayed at `f4fc2944`, before that work and with few caps shrunk. The forgotten revocation (930002888) and 930017465 fail there with the same message. The other three complete meetings pass there, in what may be other stories.
Seed 535 seemed to hang, but passes in two minutes. In a profile of its first seconds the time went to the judges' model, which is asked about each orphan that tiny rooms leave behind.
