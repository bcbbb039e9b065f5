# Answers that rest on heads

**The problem.** Facts cross in the order of their chains, with each team's current roster among its history. A device that lacked a week's 140,000 facts answered for 2 of 2,500 teams after each of 30 standard meetings.

**The decision.** Beside a large backlog, the two sides compare each chain's highest roster for each team, and move those first. [An answer may rest on that](../../docs/trust.md#answers-that-rest-on-heads). A prototype and a model had shown the rule and its traps.

## The attacks on the rule

The rule was attacked on paper twice, the second time by an independent check. Neither found a wrong roster. The first attack changed these things:

| found | changed |
| --- | --- |
| The prototype named a head by one short hash of its chain and team. A thief who overheard the salt could aim at any team | The team's name crosses in full. Hashes are compared only among one team's signers, who can put any list in force anyway |
| `NoRoom` names at most 64 subtrees | The witness also names its full subtrees as unlisted. That list widens, and drops nothing |
| An edit reads earlier edits, which heads leave behind | Nothing is signed on heads. Signing also had [a hole of its own](../bugs/bug-6300-an-edit-above-a-conflict.md) |
| A subkey's further enrollment may lie in the backlog | A key that is trusted only as a subkey is not denied on heads |

The second asked that the witness's cache be keyed by each span's digest. That costs as much as the read that it saves. It goes by `Topic` instead, which is noted for every record that is indexed, and on which the cached roster in force already rests. A test and a planted bug guard it.

## Options

- **A walk by team name** would be simpler, and the prototype's took 105 to 275 ms in every meeting. It cannot skip a revoked thief's teams, so the walk goes down the tree of admins.
- **A fingerprint for each region** lets one thief make a whole region's list long. Pages of 128 heads are asked for in the order of their even shares.
- **Both sides push their lists,** as in the prototype: the receiver asks instead. It then knows what it awaits, and a cut wastes three pages at most.
- **A feature bit** was built and taken out. It changed the handshake, and so the recorded meetings of release 0.1.0 and the salt of every test. An earlier release now skips about 1 KB.
- **Ranks in the sender's queue alone** did not limit history, since they act within each subtree's share and heads come page by page. So the leader asks for history worth an eighth of the link. That right ends after 256 bytes for each head, and never applies if one subtree has over a quarter of the backlog.

## Measured

Real processes of the development profile, 3 million facts, 140,000 behind, each roster replacing a member, standard meetings of 3 s, and another peer each time. Figures are the teams with an allowed member after each meeting. Each row is one run, on 32 shared cores. No roster was wrong in any run, and each answered team denied its removed member.

| backlog | build | load average | teams |
| --- | --- | --- | --- |
| plain | ranks alone | about 30 | 555, 1,195, 1,938, 2,500 |
| plain | history limited | about 35 | 976, 2,023, 2,500 |
| plain | also both walks at once, and news in pages | about 35 | 1,242, 2,411, 2,500; and 1,132, 2,146, 2,500 |
| plain, the device listens | the same | over 100 | 658, 1,605, 2,500 |
| also 800 new devices, 400 revoked | history limited | about 40 | 2, 1,111, 2,317, 2,500 |
| the same | also news in pages | 100 to 200 | 2, 3, 441, 442, 659, 842 |
| the same, the device listens | the same | 100 to 200 | 1, 66, 693, 1,079, 1,198, 1,922 |
| also 800 new devices, 400 revoked | the last, without the feature bit | about 60 | 2, 1,479, 2,419, 2,500 |
| plain, 6,250 teams | the same | 10 to 50 | 948, 2033, 2939, 4001, 4955, 5832, 6250 |

At a load of 100 to 200, the link carried a quarter to two thirds of its usual bytes. Release 0.2.0 gave a device its 140,000 facts in one complete meeting, in either role. A cold walk took 200 to 440 ms.

**The weak link gains little.** On 250 kbit/s with 120 ms round trips, the plain backlog gave 2, 3, 132, 145, 145, 145, 145, 145, 272, 292, 319 and 319 of 2,500 teams in twelve meetings of 3 s. That is one run, of the last build in the table, at a load average of about 20, with three peers in turn. No roster was wrong, and every answered team denied its removed member. A meeting carried 70 to 84 KB and 185 to 327 facts. Why most meetings added few teams [was traced later](heads-on-a-weak-link.md). The run used the lab's link code in a small program of its own, so `meetsync-lab link --weak` has not been run.

## What the tests found

**Reads beside two floods.** With heads, three tests in `thieves/bounded_floods/shared_keys.rs` counted about 22,000 reads against a limit of 20,000. The first guesses were the walk of the heads and the hold on history. A sample of every twentieth read's stack showed neither: the meeting took 18,418 reads with heads off and 21,815 with them on, and 2,900 of the difference lay in `Survey::all_at_once`. That read a probe's worth of enrollments to learn whether the survey fits one probe, and threw them away when it did not. It runs only if the first probes end after a subtree is left out, and with heads this meeting took that path. The index alone now decides whether the survey fits. The same keys cross as before.

**The planted bug `heads-with-slots-of-another-meeting`** was not caught in 80 seeds. One admin's revocation among 300 of unknown keys crosses before the heads are compared, and so do 400 revocations of admins whom the device knows. With 1,500 of those, some are still on their way, and the judge of the contract fails in the script `found::heads`.

## What is left

- A network of up to three regions always looked lopsided, [until floods were told by the median](floods-yield.md). A backlog in one subtree gets heads only after 128,000 bytes, which a weak link does not carry in one meeting.
- Conflicts below the roster in force are flagged only once the history has crossed.
- The design judge's `check_heads` failed seeds 7210110 and 7220024 of `--behind` (2 of 250 in an independent check), which that check took for false alarms. The leader answers on rosters that it has just agreed, and the judge learns of that only from the next message. [It now reads that message first.](../checks/five-failing-seeds.md)
