# Checking the promises on real machines that fail

## The problem

The simulator runs the library on a disk that we imagined. It cannot show that the daemon, a real file system and real sockets keep [the promises](../../docs/behaviour.md),
and it shares its authors' reading of them. So the [history checker](../../verification/checker/README.md) was written from the documents alone. It records what clients send to real daemons and get back
while machines fail, and judges that record against each promise. The code was read only after a violation, to explain it.

## How to judge an answer

The hard part is that facts arrive from meetings that no client sees.

| option | why, or why not |
| --- | --- |
| compare devices only at the end | It misses every wrong answer on the way |
| search for a linearization of the calls | A meeting's reply does not say which facts it brought, so nearly any answer would fit |
| **keep reading each device's list of arrivals, and require the answer that the trust rules give for some prefix of it** | Chosen, because it is exact. The list itself is checked against acknowledgements, meetings and audits |

The recorder signs nothing itself: real devices make every fact, so it needs no cryptography. The machines have no master. They end a run by signing marker rosters, and meeting until each holds all of them.
[checking-agreement](checking-agreement.md) says how it judges whether a device was entitled to say yes.

## How a run ends

At the end every trusted device must answer. Once, three did not: half of the trusted devices had been wiped in the last two seconds, and the others all lay under one root, so no meeting could confirm the wiped ones.
That is what the design demands. The recorder had assumed that meetings always confirm, and no document stated the limit. The promises and the field guide now do.

| option | why, or why not |
| --- | --- |
| spare some devices from faults, or end the faults sooner | It changes the workload |
| excuse devices whose last peer was no witness | Weaker: the fleet need no longer end up answering |
| always provision from a snapshot | It hides a device that wrongly stays unconfirmed |
| **meet until a round confirms nobody, then provision one device, and have the judge work out that this was necessary** | Chosen. It is also stricter: every trusted device must end up confirmed, where one answer was enough |

## The runs on 10 virtual machines

Each had 50 daemons on 10 machines of one core, and was made once. The power losses drop unsynced writes. In every run disks were filled and one machine was replaced.
[The checker's README](../../verification/checker/README.md#on-several-machines) has the commands.

| design | first | first | first | first | second | second | third |
| --- | --- | --- | --- | --- | --- | --- | --- |
| commit | the first run | after its fix | `a6682ac` | `4bf7b3e` | `d9f6ef8` | `e7f9b60`, with fixes | `bec78ec` |
| seconds of load | 480 | 480 | 480 | 480 | 510 | 330 | 480 |
| power losses | 61 | 61 | 61 | 61 | 64 | 57 | 61 |
| partitions / paused machines | 7 / 5 | 7 / 5 | 7 / 5 | 7 / 5 | 6 / 5 | 4 / 3 | 6 / 5 |
| kills / wipes / old copies put back | 108 / 35 / 16 | 105 / 39 / 15 | 103 / 37 / 22 | 117 / 40 / 7 | 145 / 38 / 12 | 104 / 22 / 12 | 97 / 51 / 7 |
| store files damaged / repairs | 156 / 116 | 147 / 114 | 163 / 131 | 142 / 118 | 172 / 145 | 118 / 95 | 141 / 122 |
| floods | | | | | 25 | 20 | 26 |
| requests | 429,110 | 412,954 | 448,514 | 412,881 | 540,910 | 345,436 | 548,252 |
| of those, refused for a full disk | 945 | 839 | 902 | 1,423 | 741 | 1,349 | 280 |
| answers judged against the rules | 135,671 | 132,923 | 149,280 | 121,985 | 127,137 | 68,833 | 106,796 |
| complete meetings | 6,706 | 6,869 | 7,650 | 6,482 | 6,494 | 3,397 | 5,322 |
| trusted devices that ended with the same digests | 40 of 40 | 40 of 40 | 40 of 40 | 40 of 40 | 30 of 30 | 30 of 30 | 30 of 30 |
| **violations** | **2, of one bug** | **0** | **0** | **0** | **8, of two bugs** | **0** | **0** |

A run on `d146f04` had no violation either (60 power losses, 594,305 requests). Two more were recorded on later commits, but their records were lost before they had been judged, so they count for nothing.
The runs of the packed store, of two releases together and of the drills are in [the release check](../results/release-check.md#real-faults).

Between these, about 30 longer runs were made on one machine, without real power losses. They found most of the bugs below.
The short run in the tests is random, so it was made 227 times. Six failed, for three mistakes of the judge's ([replaced-tests](../checks/replaced-tests.md#the-history-checker)). The last 71 came after those were mended, and none failed. Nor did 47 with denser faults.

## Conversions, compactions and two releases

A random power loss hardly ever hits a conversion or a compaction: either takes about a second, and a machine loses power about once a minute.

| option | why, or why not |
| --- | --- |
| larger stores, or more losses | Still luck, and the record cannot show which losses hit |
| **freeze the program at a chosen moment, and cut the power a few seconds later** | Chosen, as [drills](../../verification/checker/README.md#drills). What it had not synced is lost all the same. The kernel may write some of it meanwhile, so the drill needs a control that fails |

For two releases there is no drill. The whole fleet starts on the old one, and an upgrade is one more fault, also of a store that has just been damaged. So every check applies, with no new rule.
A decision on a signed request, and a team that is listed as agreed, are judged as the questions that they stand for.

## What it found

Most of these happened once in a run, so a clean run afterwards is little evidence for a fix. The evidence is a test that fails without it.

| design | bug | guarded by |
| --- | --- | --- |
| first | **A repair could leave a pending fact waiting for ever**, if the log was cut in the middle of the commit that released it. The device showed a roster in force where its own facts made a conflict | `half_a_commit_does_not_leave_a_pending_fact_waiting` |
| first | **A device that had not caught up made its peer fresh**, in the very meeting that caught it up: it vouched for the peer with the peer's own facts (21 answers) | a script of the simulator's, which had excused this |
| first | A burst of one author's revocations hid another author's from the stream of events | a script |
| second | **A wiped device with a full disk counted as caught up after a cut meeting.** It held 2,479 of its peer's 16,449 facts, answered, and was a witness | `what_a_full_disk_declines_does_not_count_towards_catching_up` |
| second | A complete meeting with its own sponsor left a device unconfirmed, in a race between two meetings that ended 2 ms apart. The cause was read from the code, and not reproduced | only the checker |
| second | For some milliseconds after a compaction, requests got `damaged`, a revocation among them | `the_device_is_at_no_moment_taken_for_damaged` |
| second | `provision` on a full disk called the snapshot unsound | `a_full_disk_is_not_blamed_on_the_snapshot` |
| third | During a repair, requests were told that a sound disk had failed | `a_sound_disk_is_at_no_moment_of_a_repair_said_to_have_failed` |
| third | After a lost enrollment had come back, an export gave the facts below it twice, first ahead of it | `a_fact_is_exported_after_its_via_also_if_a_repair_lost_that_and_it_came_back` |
| third | **With over 256 admins in a region, one full team stopped the answers about all the others.** The simulator had excused that | `a_full_team_silences_no_other_in_a_region_with_hundreds_of_admins` |
| third | A complete meeting did not catch a device up, when a full subtree's key was revoked midway. The cause was read from the code, and not reproduced | the simulator's script of a subtree that gets room |
| third | A device that was wiped on a full disk said that the disk had failed, and went on saying so for ten seconds after there was room. An app that embeds the library gets the true cause only from `maintain` | `a_request_says_why_the_second_copy_cannot_be_checked_and_succeeds_once_it_can` |
| third | A cut-off device that was wiped on a full disk could not store its own chain. It said that it had not caught up, and advised a meeting that nobody would give it. Both releases did that | `nor_is_one_that_was_wiped_on_a_disk_with_no_room_for_its_own_chain` |
| third | **A compaction that ended in the middle of a meeting's step made a sound store count as damaged.** The meeting read its old positions in the new log. The simulator compacts only between steps, so it could not see this | `one_that_ends_in_the_middle_of_a_meetings_step_is_not_taken_for_damage` |
| third | The repair after that found both logs, and the arrivals then listed most facts twice | `a_repair_that_finds_both_logs_lists_each_fact_once` |

None of the third design's gave a wrong answer or lost a fact.

It also found what the documents had wrong or left out. All of this is now in the promises or the API's page:

- A repaired device may still count as caught up, if every acknowledged fact is intact. The API's page had said otherwise.
- A device that is restored from a copy cannot know it, and still counts as a witness.
- A fleet in which no device has caught up stays stale for good. The first workload enrolled its devices without a meeting with the founder, and got 3,711 refusals and no answer.
- An upgraded device does not start until its new index fits. The field guide had said that it works with any room.
- On a disk with no room, a revocation is acknowledged from the reserve, but has only one copy until there is room. Only the daemon's log says so.

## The check can fail

- With `fsync` and `fdatasync` made to do nothing (by `LD_PRELOAD`), one power loss on each of the 10 machines gave 361 violations, 49 of them of durability. So these power losses do lose data.
- Single lies in a hand-written history must each be held against the right promise (`checker/tests/test_doctored.py`). The judge's trust rules give the reference model's answers on 300 cases.
- Bugs planted in the real program were each caught: four [about agreement](checking-agreement.md), and later a missing notice, a fresh key that needs confirming, a yes after a declined revocation, and a second copy that is never checked.
  The last took a second run, so the recorder now damages that copy twice as often.

## Where we were wrong

- **"The judge covers the promises."** Someone new then listed [the claims](../../verification/checker/claims.md) from the documents, before reading the checker, and wrote a lie for each. 30 of those lies passed.
  The worst gap: a device with an old or empty disk could answer after any call, even one that was cut and brought nothing.
- **"The runs cover devices that answer for some teams only."** Clients never asked about the one team that thieves fill. Now they ask about it and then about another, and the judge counts how often only the second is answered.
- **"One machine's disks fail like the others'."** A disk in memory gives back all of a failed allocation, and needs no block for a folder. The first misled the recorder, and the second a check of an error's words.
- **"Ten machines find more than one."** The compaction's race showed in one of eight short runs on one machine, whose daemons have many cores, and in none of nine on machines of one core.
- **"Clean seeds mean that the code is clean."** Each of three long runs of fresh seeds found [one real bug](../results/release-check.md#the-simulator), the last after the code was thought final. A further run would probably find another.
- A power loss after `--until` spoils a run's ending, since a restarted recorder signs its markers again. We lost two endings that way.
- At first any fact in the next list of arrivals could excuse an answer, even one signed after it.
- **About half of the excuses that we added after a failure were wider than their cases.** [replaced-tests](../checks/replaced-tests.md) has each, and what the independent check made of it.

## Not covered

Lying peers, and clocks that are set, are left to the tests and the simulator. So are allowances other than a team's, the airtime of a flood, the budget of memory, a revoked root, and catching up from a bundle.
The checker cannot see which revocations were announced, or what a refused peer hands over.
