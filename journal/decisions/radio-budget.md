# The radio's budget

## The problem

Thirteen daemons list each other, and one signs a roster every 4.3 s, which is the network's 20,000 facts a day. Each fact made every device dial every other within 2 s. An independent check counted
510,000 meetings and 1.3 GB a day for each device. The target was 3,000 and 15 MB, with revocations as fast as before.

The daemon and the bindings already shared `transport::Schedule`, and each only adds its own way of waiting. So all of this went there.

## The design

When an address is due has not changed. What is new is whether the try can be afforded.

| a try for | is limited by | why |
| --- | --- | --- |
| ordinary facts, or nothing | one token bucket for the device: 16 at once, three in each `meet_every` | The cost no longer grows with the team or with the facts. A quiet pair behaves as before |
| a peer that is new, back in range or was cut off midway, or whose beacon differs | nothing | It may lack a revocation, or carry one, and be gone in seconds |
| a revocation | a quota of rounds for each subtree | See below |
| an enrollment or a changed roster that was signed here | a quota of its own | A person is waiting, and no thief can use it up |
| such a fact from another | a small quota, and rumor mongering | A hub must tell its spokes, and a team that has heard must not tell itself |

A roster that changes its members comes with an edit, so the kind of a fact says whether it is urgent, with no lookup. The view keeps the latest such fact in memory, and `holdings` reads nothing more for it. An edit does not cross a partial device, so [the roster itself now counts too](../bugs/bug-11902-a-phone-does-not-dial-for-a-removal.md).

**A thief's revocations.** A round is charged to the sponsor's chain. Past a quota, the pause doubles from one second, so a day has 17 more. When a subtree's rounds are counted, those of the busiest key outside the asker's
chain are left out. So one thief never counts against another subtree, at any depth, however many admins it mints or sponsors it has. The beacon is renewed only with a round, since every neighbour dials a new one.

**A metered link** has a bucket of bytes that holds a quarter of the cap and earns three quarters a day, so no 24 hours exceed it. The driver cuts a meeting at its limit. A try is paid for beforehand, and the note `metered`
is written when it is off by 64 KiB. So a kill does not make a backlog free, and idle meetings write nothing. A revocation gets 64 KiB at the cap, and leaves no debt.

**A faster link** needs no message, since a cut meeting keeps what has crossed. The second meeting ends the first once it has admitted the same key, so a link that fails costs nothing.

## Figures

For each device and day, in a team of 13.

| | meetings | MB | until an ordinary fact is at a device |
| --- | --- | --- | --- |
| before: real daemons, 60 s | 487,000 | 1,227 | 2.1 s |
| real daemons, in the check's 216 s | 2,328 | 8 | |
| the same for 780 s | 1,977 | 24 | 155 s in the median, 327 s at most |
| 72 minutes on a virtual clock, with subkeys for facts | 1,720 | 11.5 | at all 13: 272 s in the median, 401 s at most |
| a virtual day with no such facts, in which a thief enrolls and revokes 300 devices | 2,534 | 6.8 | |

In the 780 s none of 19,318 questions was refused. A revocation was at all twelve within 2 s. On the virtual clock, a roster that drops a member is at all after 2 s.

**The check's 8 MB flatters.** Most of its facts are still under way when its window ends. Its rosters are a root's, which the frozen wire can only send raw, at some 600 bytes. Each device gets each once, and on average sends it once:
24 MB a day under any schedule. Facts that pack, as the fourth row's do, stay within 15 MB.

## What failed, and what was only weighed

- **Every device dialing all for another's enrollment** was built first. It passed the virtual day, and failed on real daemons with 11,190 meetings and 32 MB: the first roster was a change, and 156 calls in a window of 216 s
  are four times its budget. Under a thief it gave 3,072. With rumor mongering the same roster costs 36 calls, and the thief's day 2,534.
- **Only the signer hurries.** Simpler, but a hub with ten spokes would take 17 minutes to pass on an enrollment.
- **Nested token buckets for revocations,** each smaller than its parent's. Eight levels need quotas too large at the top or useless at the bottom, and the end of an honest burst would wait an hour.
- **A cap by the calendar day.** One backlog would use it up, and the device would ask for no revocation until midnight. **One in memory only** is twelve caps for an app that is killed twelve times. Starting it empty punishes every restart.
- **An estimate of the backlog** for the app. The peer's count arrives tier by tier, so it is wrong just when the app would ask. A meeting that lasts some seconds says as much.

## What it does not bound

- Callers. A thief in range can keep a radio busy by calling, by forging beacons, or by cutting every meeting. It cannot make honest devices do that to each other.
- A neighbour with no beacon, or one that differs, is met once for each of its addresses: about 330 times a day. A thief who feeds a team by Bluetooth all day can keep their beacons apart.
- The quotas of rounds start afresh with the process.
- Two thieves can use up the quota of a subtree that holds both. Its revocations then go with routine tries, or with the signer's own round.
- A passer-by with the same revocations cannot be told from a teammate, so it waits for a routine try, or dials by itself.

## Tests

No test was restated. `transport/schedule/tests.rs` is now `tests/mod.rs`, whose helpers fill the new fields.
The new ones are `transport/schedule/tests/budgets.rs`, `meetings/converging/radio_budget.rs`, `test_metered_link.py` and the bindings' `test_links.py`.

## The quotas in full

- **Routine tries** pass on or ask for ordinary facts. A device earns three in each `meet_every`, and can save up 16. Its peers take turns, and none waits longer than a quarter of `stale_after`.
  In a team of 13 that gets 20,000 facts a day, that is 1,700 meetings a day for each device, and all have such a fact after about five minutes. With mains power, shorten `meet_every`.
- **Dialing every peer** has a quota for any 24 hours. Past it, the pause before each further time doubles from one second, and routine tries carry the news meanwhile.
  So a thief who enrolls and revokes devices without end causes a few dozen a day, and none of those counts against a revocation outside its subtree, or its own.

  | for | times a day |
  | --- | --- |
  | revocations below one root; below a key that a root has enrolled; below any deeper key | 512; 32; 16 |
  | what this device has signed | 32 |
  | others' enrollments and rosters; revocations while the store cannot be read | 8 each |

- **On a low battery** (`POST /v1/battery`), routine tries are earned six times as slowly, and others' enrollments and rosters wait for those.
- **`metered_peers`** share `metered_bytes_per_day`, counted both ways, over any 24 hours. A quarter can be spent at once, and the rest comes evenly, so a backlog never silences the link for the day. A meeting is cut when it has used what there is.
  On top of the cap, a meeting of up to 64 KiB is allowed for a revocation, at each start, and after a quarter of `stale_after` without one. A restart forgets at most 64 KiB.
  Callers, `meetsync meet`, packet headers and what is in flight at a cut are not counted, so leave a margin.
