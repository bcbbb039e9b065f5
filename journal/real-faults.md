# Real faults: an independent check of the promises

## The problem

The simulator runs the library on a disk that we imagined. It cannot show that the daemon, a real file system and real sockets keep [the promises](../docs/promises.md),
and it shares its authors' reading of them. So the [history checker](../checker/README.md) was written from the documents alone. The code was read only after a violation, to explain it.

## Design

The hard part is judging an answer while facts arrive from meetings that no client sees.

| option | |
| --- | --- |
| compare devices only at the end | misses every wrong answer on the way |
| search for a linearization of the calls | a meeting's reply does not say which facts it brought, so nearly any answer would fit |
| **keep reading arrivals, and require the rules' answer for a prefix of them** | chosen: exact. Arrivals are themselves held against acknowledgements, meetings and audits |

The recorder signs nothing itself: real devices make every fact, so it needs no cryptography. The machines have no master, and end a run by signing marker rosters and meeting until each holds all of them.

## Runs

10 virtual machines with one core each (43 to 50% busy at the median in the first run), 50 daemons, 8 minutes of load. All four runs had the same schedule of outside faults:
**61 power losses** that drop unsynced writes, 7 partitions, 5 paused machines, disks filled on six machines (two for over three minutes, through further power losses), and one machine replaced.

| | first run | after the fix | commit `a6682ac` | commit `4bf7b3e` |
| --- | --- | --- | --- | --- |
| requests | 429,110 | 412,954 | 448,514 | 412,881 |
| facts | 32,817 | 30,238 | 31,561 | 28,276 |
| answers judged against the rules | 135,671 | 132,923 | 149,280 | 121,985 |
| answers just before a crash, judged only for revocations | 123 | 125 | 143 | 143 |
| complete meetings | 6,706 | 6,869 | 7,650 | 6,482 |
| restarts that owed facts | 586 | 560 | 594 | 561 |
| kills / wipes / old copies put back, by the recorder | 108 / 35 / 16 | 105 / 39 / 15 | 103 / 37 / 22 | 117 / 40 / 7 |
| files damaged / repairs | 156 / 116 | 147 / 114 | 163 / 131 | 142 / 118 |
| refusals as stale that were certainly due | 7,580 | 7,166 | 6,601 | 13,797 |
| requests refused for a full disk | 945 | 839 | 902 | 1,423 |
| devices that ended with the same digests, of those not revoked | 40 of 40 | 40 of 40 | 40 of 40 | 40 of 40 |
| **violations** | **2, of one bug** | **0** | **0** | **0** |

The last run had the [wider workload and stricter judge](#the-claims-listed-again). Not all damage needs a repair: some hits the reserve, or the head's padding or spare copy. Judging a run takes 2.5 minutes on one core. [The checker's README](../checker/README.md#on-several-machines) has the commands.

## What it found

**A repair could leave a pending fact waiting for ever.** A roster was pending; one commit then brought its enrollment and released it; the log was later cut in the middle of that commit.
The repair kept the enrollment and the pending record, but nothing released the roster again. The device showed version 1 of that team in force where its own facts made a conflict,
and two of its audits disagreed with its index. The simulator found the same bug in the same quarter of an hour, and its `half_a_commit_does_not_leave_a_pending_fact_waiting` guards the fix.
On a copy of that very store, a forced repair gives the disagreement without the fix and none with it. The second run is not the evidence for the fix: the bug needs a rare cut.

**The API's document promised the wrong thing.** It said that a mended device has not caught up. After a flipped bit in an index, one said that it had.
The store does that on purpose when every acknowledged fact is intact, and is stale all the same. The document was corrected. The check was replaced: a device that still claims
to have caught up after a repair must hold every fact that it ever acknowledged.

**Two limits were stated nowhere**, and are now in the promises. A restored device cannot know it, and still counts as a peer. And a fleet in which no device has caught up stays stale for good:
the first workload enrolled its devices without a meeting with the founder, and got 3,711 refusals and no answer.

## The check can fail

- 71 single lies in a hand-written history are each held against the right promise (`checker/tests/test_doctored.py`). Its trust rules give the reference model's answers on 300 cases.
- With `fsync` and `fdatasync` made to do nothing (by `LD_PRELOAD`), one power loss on each of the 10 machines gave 361 violations, 49 of them of durability. So these power losses do lose data.

## Mistakes in the checker

- At first any fact in the next listing could excuse an answer, even one signed after it. A doctored history passed, and that gap was closed before the runs above were judged.
- Damage done just before a machine was replaced went on excusing the new machine's device. The judge crashed on the second run's history, was made stricter, and judged the same history again.

## An independent review of the replaced checks

Someone who wrote none of them read every check that changed after a failure. The rule for a replaced machine is stricter than before. The check of a repair's claim was not: a false
"caught up" passed if the power went before the audit, or if it was first said at the next start, and nothing held a mended device to being stale. Four doctored histories showed that, and now fail.
The first two runs were judged again, with 22 and 27 repairs held to their claim, and no new violation. In the simulator no seed or limit was changed. One test had lost its first case, which is back.
Of the [four excuses that it gained](faults.md#bugs-found), three stay within the promises. The fourth is an old head with a damaged log; [the promises](../docs/promises.md#6-damage-is-never-answered-from) now state that limit.
A later excuse, for a call that the simulator cannot see, also covered peers known to be revoked, and no longer does.

A second review, after the last fixes, read the checks that had changed since:

| change | finding |
| --- | --- |
| A [bound on reads](attacks.md) became relative to a control | Weaker: work for every key of a flood passed. Tightened |
| The fleet's judge heeds revocations that arrive midway from another meeting | Right for a flooder's, but it heeded every one, which excused missing facts below any stolen key. Now only those of the two sides and of a flood's chain. The runs on many machines were not judged again with this |
| The audit's test has a further record, and a longer header | They follow the log's format, and no assertion changed |
| The script of the simulator's bug 16 was rewritten | It fails with that fix taken out. The simulator gained no excuse |

A third review read the two tightenings that had had none. Neither was as strict as its promise.

| check | what passed | now |
| --- | --- | --- |
| A repair's claim of no loss | A false "caught up" once any link had been up, even if every meeting was cut. And the loss of a fact acknowledged *after* the repair | Only a meeting that brought all that the peer held excuses the claim. Three doctored histories that passed now fail |
| The lab's rule for a revocation that arrives midway | Any cut-off fact could be missing from a `complete` meeting, so a coordinator's revocation excused its whole region. And a revoked peer could get a `complete` meeting that moved nothing | Only a revoked key's flood may stay behind, less its accepted revocations, and a revoked peer must be refused. `run/outcome/tests.rs` has the cases |

## The claims, listed again

Someone new listed [the claims](../docs/claims.md) from the documents before reading the checker. 30 of the lies that came of that passed the judge as it was. The worst gap: a device
with an old or empty disk could answer after any call, even one that was cut and brought nothing. Nor did anything notice a fresh device that refused.

Eleven runs on one machine followed, of 1 to 3 minutes and 1.4 million requests in all. Three had disks that filled, and four had floods. They found two bugs, both mended in `e533c07`:

| bug | how it showed |
| --- | --- |
| **A device that had not caught up made its peer fresh**, in the meeting that caught it up. A fact that arrived midway caused a second round, in which it vouched with the peer's own facts | 21 answers, after two meetings of one run |
| **A burst hid another author's revocation** of the same key from the events | 13 stretches of events, in four runs |

The four runs after that fix found no further bug. Three times the judge was wrong, and the same histories were judged again:

- It wanted an event for each fact, but a roster in conflict is told as the conflict, and a key that is revoked twice may be told once. It now wants each key and each live roster.
- A revocation lost its reply, and was signed again within the second to the same bytes. The judge dated it from the second request; now from the first.
- It knew a flood only by a device's warning, but 2,400 rosters of a revoked key stayed behind with none. Now 256 or more missing facts below a revoked key pass for a flood too, as in the lab.

### A review of those replacements

Someone who wrote none of them tried to get a violation past each. Nine doctored histories passed the judge, and now fail.

| check | what passed | now |
| --- | --- | --- |
| Events for each key or conflict | A made-up conflict hid a roster, and an event with another fact's id hid a revocation. One `burst` excused all of its author's facts. Nothing was owed after the last fact told, so silence passed | Conflicts and ids must be real. A burst excuses as many facts as it counts, and cannot count more than came. The stream's last cursor is recorded, and all before it is owed if arrivals gave the same cursor |
| Dating from a lost request | An answer that used a fact before the fact's own date | It counts from that date at the earliest |
| 256 missing facts as a flood | A lane of 500. And for freshness, any fact of a lane of 256 that was ever revoked, even if only that one was missing | The lane must hold 512. For freshness it must also be revoked by then, with 256 not yet shared. Half stays allowed, since devices only estimate a backlog |
| The simulator's `was_caught_up` | Nothing. Its planted bug fails 8 of 200 seeds | Unchanged |
| The Python client's retries | Nothing. Catching up allows none, where it allowed one. The new test has a fact sent in all three forms, and compares digests | Unchanged |
| 3.2 round trips for dozens of revocations | It fails without the dialer's rumours (3.61), but left a carrier that dials (2.19) a whole round trip. A carrier that listens takes 3.05, so the name's "no more turns than one" was untrue | 2.3 for a carrier that dials, and the test is renamed |

Four kept histories were judged again. Two gave no violation, as before. In the two that had the burst's bug, the stretches of events that fail rose from 8 to 17, and that bug explains every one.
The two sentences changed in the API's document say no less than its table of events already did. A new run of 60 s with floods gave 0 violations in 78,564 requests.

## After the last fixes

Someone who wrote none of the code made the fourth run above, and three on one machine, on commit `4bf7b3e`. Each was made once, and none had a violation.
The run on 10 machines also judged 185,062 events, 89 catch-ups, 524 calls by outsiders, 19 snapshots and 34 repairs' claims of no loss. It had no floods.

| `python3 -m checker local FOLDER --seconds 120` | `--fault-gap 4` | `--fault-gap 6 --bulk 1500` | `--fault-gap 6 --bulk 60`, on disks that fill |
| --- | --- | --- | --- |
| requests | 126,444 | 161,255 | 113,181 |
| answers judged against the rules | 28,751 | 36,581 | 31,033 |
| complete / honest meetings | 1,645 / 1 | 2,119 / 12 | 1,573 / 0 |
| kills / wipes / old copies put back | 98 / 24 / 10 | 58 / 15 / 10 | 55 / 17 / 11 |
| files damaged / repairs | 98 / 76 | 68 / 53 | 64 / 46 |
| requests refused for a full disk | 0 | 0 | 474 |
| devices that ended with the same digests, of those not revoked | 12 of 12 | 12 of 12 | 12 of 12 |
| **violations** | **0** | **0** | **0** |

[The simulator, the fuzzers and the planted bugs](faults.md#the-long-runs) were run again on the same commit.

## The second design

Someone who wrote neither the code nor the checker listed the promises from the documents, held the checker against that list, and made these runs.
Both runs on machines had 10 of one core each, 50 daemons, floods of 500 facts, disks filled on six machines, and one machine replaced. They cost 4.1 core-hours.

| | commit `d9f6ef8` | `e7f9b60` with the fixes of `0890ac4` |
| --- | --- | --- |
| seconds of load | 510 | 330 |
| **power losses** / partitions / paused machines | **64** / 6 / 5 | **57** / 4 / 3 |
| requests | 540,910 | 345,436 |
| answers judged against the rules | 127,137 | 68,833 |
| complete / partial meetings | 6,494 / 1 | 3,397 / 5 |
| restarts that owed facts | 806 | 627 |
| floods | 25 | 20 |
| kills / wipes / old copies put back | 145 / 38 / 12 | 104 / 22 / 12 |
| store files damaged / repairs / second copies damaged | 172 / 145 / 41 | 118 / 95 / 36 |
| compactions / those cut short | 87 / 30 | 51 / 14 |
| requests refused for a full disk | 741 | 1,349 |
| devices that ended with the same digests, of those still trusted | 30 of 30 | 30 of 30 |
| **violations** | **8, of two bugs** | **0** |

Two changes to the library, `75d1dbf` and `405bbf7`, came too late for the second run. `0890ac4` has them, and had one run on one machine, with disks that filled and no power loss: 89,828 requests, no violation.

### What it found

| bug | how it showed | guarded by |
| --- | --- | --- |
| **A wiped device with a full disk caught up from a cut meeting.** What it declined was given up on like a full subtree, until nothing was left | On the machines. It held 2,479 of its peer's 16,449 facts, answered, and two seconds later was a witness | `what_a_full_disk_declines_does_not_count_towards_catching_up` |
| A complete meeting with its own sponsor left a device unconfirmed. Another ended 2 ms apart, and both read the doubt before either wrote it | On the machines, as 3 refusals. The cause was read from the code, and not reproduced | only the checker |
| For some milliseconds after a compaction, requests got `damaged`, a revocation among them | On one machine, in 2 of 24 compactions | `the_device_is_at_no_moment_taken_for_damaged` |
| `provision` on a full disk called the snapshot unsound | On one machine, in the history. The judge had excused any error on a tight disk | `a_full_disk_is_not_blamed_on_the_snapshot` |

The first two each happened once in 510 s, so the clean run is little evidence for their fixes. The first's test fails without its fix.

### The checks that the port had changed after failures

| change | finding |
| --- | --- |
| A part of an export may revoke a key above the one that it enrolls | Right, but that revocation could have lacked what it names, and stayed pending. Each part must now be importable |
| After a repair, a fact that lost its enrollment may come back without a peer | Too wide: it held for facts from before a wipe, and at any later time. Now only for this disk's, and together with what they name |
| A snapshot may be refused if its signer is finished, or the disk is tight | Too wide: any error passed. It must now give that reason. An unsigned snapshot also counted as catching up, and no longer does |
| The recorder waits for maintenance after an audit | As strict. Maintenance that never ends leaves the device unsettled, which is a violation |
| Convergence leaves out cut-off devices | Right, but a device could leave itself out by a revocation that only it held. All the others must now know |

The recorder had never compacted, put back only the store, or damaged the second copy, and a device could have called any disk full. Each is now covered, with doctored histories.

**One of these additions was itself changed after a failure, and has had no second review.** A bit was flipped in the middle of a second copy, nothing read it, and the store was then wiped: one revocation was lost.
Those are two injuries, and one is promised for. The recorder now audits after that damage, as after any other; the judge is unchanged. It shows that an unaudited second copy can rot unnoticed.

## Revocations that prove themselves

Someone who wrote none of the library listed the promises again, and ported the checker. It now also judges notices, that a revocation is always taken, that a declined one ends the yes, fresh keys,
second consents, the reasons for refusals, the status, and allowances. The recorder fills disks and subtrees by itself, and brings revoked keys back under another sponsor.
**The audit after damage to the second copy is gone.** Half the time that damage is now followed by a start and a wipe.

All runs were on one busy machine, so none had a real power loss. Each was made once.

| run | seconds | disks filled | requests | answers judged | partial meetings | second copies damaged | violations that were bugs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 100 | 0 | 149,702 | 21,032 | 44 | 19 | 12, of the first bug |
| 2 | 100 | 17 | 123,691 | 24,515 | 47 | 8 | 3, of the first bug |
| 3 | 180 | 20 | 215,911 | 38,649 | 144 | 13 | 0 |
| 4 | 180 | 0 | 205,065 | 41,885 | 221 | 30 | 0 |
| 5, with 50 daemons on ext4 | 400 | 33 | 569,072 | 122,118 | 151 | 15 | 0 |
| 6 | 200 | 31 | 202,671 | 37,102 | 121 | 33 | 1, of the second |
| 7 | 200 | 26 | 221,751 | 39,326 | 304 | 18 | 30, of the third and fourth |
| 8 | 200 | 0 | 227,868 | 42,826 | 115 | 37 | 0 |
| 9, after the fixes | 200 | 24 | 228,451 | 43,313 | 353 | 19 | 0 |
| 10, after the fixes | 200 | 0 | 226,776 | 45,705 | 186 | 39 | 0 |
| 11, after the attack's fixes | 120 | 22 | 131,025 | 23,306 | 47 | 13 | 0 |

None of the bugs gave a wrong answer or lost a fact.

| bug | guarded by |
| --- | --- |
| Between a repair and its look at the second copy, requests were told that a sound disk had failed | `a_sound_disk_is_at_no_moment_of_a_repair_said_to_have_failed` |
| After a repair had lost an enrollment and it had come back, an export gave the facts below it twice, first ahead of it | `a_fact_is_exported_after_its_via_also_if_a_repair_lost_that_and_it_came_back` |
| **With over 256 admins in a region, one full team stopped the answers about all the others.** The simulator had an excuse for that, which is gone | `a_full_team_silences_no_other_in_a_region_with_hundreds_of_admins` |
| A complete meeting did not catch a device up, when a full subtree's key was revoked midway. The simulator had found the same minutes before. The cause was read from the code, and not reproduced | the simulator's script of a subtree that gets room |

Four bugs were planted in the program, and real runs caught each: no notice, a fresh key that needs confirming, a yes after a declined revocation, and a second copy that is never checked.
The last took a second run, so the recorder now flips bits in that copy twice as often.

### Checks that were changed after a failure

Each has a doctored history for what it still catches, but for the last.

| it asked for | why that was wrong | now |
| --- | --- | --- |
| An event's id among the arrivals | A revocation inside a notice is in force, but is not listed | The notice stands for it |
| A no for a cut-off key, also from a device that had never heard of it | That needs a complete meeting | Only if the device holds its enrollment or revocation |
| Answers about a subtree that was found full after a complete meeting, once its key was revoked | Finding it full had ended the agreement | Excused if the key was still trusted when that meeting began |
| A second copy that is mended on a disk with no room | [A stated limit](../docs/promises.md#6-damage-is-never-answered-from) | Excused while the recorder measures less than 1 MiB free, until the next start or signed fact with room |
| That a refused peer keeps its own revocation | Its own disk was too full for its chain | Excused only then, or with less than 1 MiB free |
| Answers after meeting a device whose disk had declined a revocation | A new rule makes that device no witness until it has stored it | Excused from a disk that the recorder measured as nearly full, until a status shows nothing declined |
| Answers at the end, after meeting a wiped coordinator | It had met peers of one root only, so it was rightly no witness | The recorder has it meet the other admins first. The judge is unchanged |

The fourth shows a weakness. On a disk with no room, the reserve takes a revocation and it is acknowledged, but it has only one copy until there is room. Only the log says so.

## The third design, on 10 virtual machines

Someone who wrote none of the library held the checker against the promises again, and made this run once, on `bec78ec`: 50 daemons, 480 s of load, and the command in [the checker's README](../checker/README.md#on-several-machines).

| | |
| --- | --- |
| **power losses** / partitions / paused machines / machines replaced | **61** / 6 / 5 / 1 |
| requests / answers judged against the rules | 548,252 / 106,796 |
| complete / partial meetings | 5,322 / 187 |
| restarts that owed facts | 585 |
| floods | 26 |
| kills / wipes / old copies put back | 97 / 51 / 7 |
| store files damaged / repairs / second copies damaged | 141 / 122 / 27 |
| disks filled / requests refused for that | 34 / 280 |
| devices that ended with the same digests, of those still trusted | 30 of 30 |
| **violations** | **0** |

An earlier run with the same kind of schedule, on the library of `d146f04`, had no violation either (60 power losses, 6 partitions, 5 pauses, one machine replaced, 594,305 requests).
Two more were recorded on later commits, but their records were lost before they had been judged, so they count for nothing.

**One check is new.** Only outsiders had to be told why they were refused. Now the fleet's own devices must be too, which was news to 6 of them in this run.
The checker still cannot see which revocations were announced, or what a refused peer hands over.

**One bug was found beforehand,** in the second of three runs on one machine (76,981, 199,911 and 204,076 requests; the other two had no violation).
A device that was wiped on a full disk could not take its revocations back from the second copy. It said that the disk had failed, and went on saying so after there was room, until a timer of ten seconds ran out.
The daemon now tries again at each request, and gives the true cause (`09ffcdd`, guarded by `a_request_says_why_the_second_copy_cannot_be_checked_and_succeeds_once_it_can`).
An app that embeds the library still gets `Disk` from a question in that state, and the true cause only from `maintain`.

[The simulator's seeds](small-caps.md#200000-fresh-seeds) were played on the same commit, and one of them failed. That has since been mended.

## Too few witnesses at the end

The short run in the tests failed once: three devices did "not answer after their last meeting". In the last two seconds of load, three of the six trusted devices had lost their past, and the other three all lay under one root.
The wiped ones caught up from that branch, so no meeting could confirm them. They were rightly no witnesses, and the others' last meetings were with them. The system kept its contract; the recorder had assumed that meetings always confirm.

| option | |
| --- | --- |
| spare some devices from faults, or end the faults sooner | changes the workload |
| excuse devices whose last peer was no witness | weaker: the fleet need no longer end up answering |
| always provision from a snapshot | hides a device that wrongly stays unconfirmed |
| **meet until a round confirms nobody, then provision one device, and have the judge work out that this was due** | chosen |

At each provisioning, every unconfirmed device must have lost its past since it was last confirmed, and all the witnesses that it has met since or could meet now must lie in one branch, off its own chain.
The ending is also stricter than it was: every trusted device must be confirmed, where one answer was enough. Faults, load and limits are unchanged.
`checker/tests/test_endings.py` plays this ending on real daemons, and those with two branches, one witness and none left. Eight doctored histories show that a snapshot hides nothing.
The limit was in no document, and is now in the promises and the field guide.

## Rare failures of the short run

That run is random, so it was made 227 times with the same options, three at a time on four cores. Six failed, for three causes, and their histories were judged again after each change.
The last 71 came after all three changes, and none failed. Nor did 47 with faults twice or three times as dense. Nine of all these runs needed a snapshot at the end.

| what failed | cause | now |
| --- | --- | --- |
| Four times, a refusal as `witness_untrusted` after a meeting with a sound witness | The judge's mistake. That meeting's agreement left out a full subtree, so a refusal was due. Another meeting had covered it, with a witness that was then revoked, so the reason was true. The judge allowed only `not_agreed` | It allows this reason for just the same questions, if that witness was met within the period and is no longer trusted. Five doctored histories still fail |
| Facts "lost in silence" after a repair | The judge's mistake. The recorder was killed just after the repair, so no status showed it. The next run rightly said that it had not caught up, and then did so by a meeting. The judge took that meeting to precede the repair, and so the later "caught up" for a claim that nothing was lost | If a whole audit finds nothing to mend, that run's meetings count as after the repair. Three doctored histories still fail |
| A no for an unknown key, after a meeting that was reported as refused | The judge's mistake. The two had agreed on every span when the witness learnt that the caller was cut off. What was agreed stands | Such a meeting may have been complete if it counted, one side was revoked or cut off during it, and the caller holds all that the witness held. Five doctored histories still fail |

## Not covered

Lying peers, and clocks that are set, are left to the tests and the simulator. So are allowances other than a team's, the airtime of a flood, the budget of memory, mixed releases, a revoked root, and catching up from a bundle.
