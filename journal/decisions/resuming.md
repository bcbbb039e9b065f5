# A killed app goes on answering

## The problem

A disk cannot show that it is current. So every start ended all agreements, and after a boot no witness could vouch for its own chain.
Phones kill apps many times a day. A trial with 217 daemons had a rebooted depot refuse all twelve of a visiting team, and put the refusals at 10 to 32% of honest questions.

## The options

In a model of 5,000 histories with kills, boots and restores:

| | refused | yeses for a forgotten revocation | of those, on the thief's word alone |
| --- | --- | --- | --- |
| as it was | 28.7% | 13,151 | 1,293 |
| a stamp in tmpfs, by default | 11.9% | 17,735 | 1,935 |
| a stamp outside every backup, and new rules for witnesses | 8.8% | 15,322 | 0 |
| the same, if the stamp is restored after all | 8.8% | 26,375 | 8,758 |
| **the old rules, with the second copy outside every backup** | 9.1% | 7,585 | 45 |

Every default for plain Linux was less safe than none. So it is a setting, `never_restored`. Phones have it by default, since their systems restore files, which the seals notice.

## A boot

The second seal names the store's seal, by its birthmark, and by its change time where files have no time of birth. Both are renewed at each start and with each revocation.
So if the names match, the store is no image from before a revocation, and a new mount raises no suspicion. If they do not, it counts as a boot always did.

The first version also demanded a whole second copy. That refused a founder with an empty log, and caught nothing: a copy that has missed a revocation unnoticed looks whole too.

## A kill

The **note at rest** is the file `at-rest` in the second folder. It has the agreements that count, as many as fit in 4,000 bytes, whole ones first.

| a careless note would | what prevents it |
| --- | --- |
| outlast a revocation that no disk took | Each meeting, call with facts, datagram and carried chain removes it first. Failing that, it is emptied, or else overwritten, or else the seals are renewed |
| be written by one thread after another has removed it | One lock counts what is open and what has begun, and is held while the file changes |
| be written between a declined fact and the narrowing of the agreements | A meeting is open until its session and its workers are gone |
| outlast what only memory knew | Its stamp covers the doubted keys and the awaited facts, and a start must find the same. Agreements from before a failing disk declined facts are left out |
| outlast a boot, or a removal that a remount lost | The stamp covers the boot and both mounts. So nothing is synced |
| speak for an older log, or outlast a run without the setting | The stamp covers the log's end and checksum, and both seals |
| be restored with everything else | It holds its own birthmark |
| be found twice | A start believes it only if it can destroy it |
| come back under a longer period, since `stale_after` is mistyped | A command that finds a mistake in the config does not resume |

Three things differ from the plan:

- It was to be written only if every question would be answered. Then one thief's full subtree would have ended it everywhere.
- It was to wait for a second of rest. That needs a timer in every host, and widens the window for a kill. Maintenance writes it at once.
- So a limit on wear takes that place: after 32 in a row, meetings that bring nothing get one note in two minutes. That was [bug 2025](../bugs/bug-2025-no-note-after-idle-meetings.md), and is gone.

**What is left.** If neither folder takes any change, and both work again between maintenance's last try (every 10 s) and the start that follows a kill, the note survives news that no disk took. The bytes are those of a device that heard nothing (limit A). On Linux, [a flag in memory](../bugs/bug-1522-an-orderly-stop-left-an-outdated-note.md) now voids it.
A stranger who keeps a connection open keeps the note away, which costs one meeting after a kill.

**iOS** gets the rule for boots, so a start costs one meeting where it cost two. It gets no note: we know of no name for the boot that a sandboxed app can read, and an uptime without one could be a month off.
Nothing here was run on a phone.

It was suspected that on iOS a restore goes unnoticed unless the app excludes the second folder from backups. A phone's backup restores files, and those get new birthmarks, so the setting does not rest on that exclusion. `test_a_backup_of_files_is_noticed_although_it_has_the_second_folder` shows it on Linux, with a thief as the only witness, and passed with no change.
The binding still does not exclude the folder itself: Foundation's call needs unsafe code, which the project forbids, and could not be run here.

## What it costs

A real daemon on ext4. Each sync was made to take 100 ms. The times are medians of seven meetings that each carry a revocation.

| | without | with |
| --- | --- | --- |
| the revocation is in force | 141 ms | 134 ms |
| the meeting has ended | 500 ms | 476 ms |
| syncs, with the maintenance that follows | 13 | 15 |

So no sync is added in a row. Removing the note took 0.09 to 0.24 ms. The store's seal must now outlast a power loss, and is synced beside the log.

Bytes that reached the block device in eight minutes of meetings that bring nothing, after the burst for the first row:

| a meeting every | without | with |
| --- | --- | --- |
| 3 s | 0 | 180 KB, or 32 MB a day |
| 60 s | 0 | 377 KB, which is 47 KB for each note, nearly all the file system's own |

That is 8 MB a day at the usual 180 meetings, and 32 MB at most for idle ones.

## The share of refusals

`meetsync-lab bench refusals` runs the library's devices on a virtual radio. Each is killed twelve times a day, also in mid-meeting, and rebooted each night.
Recorded contacts are cut to 3 s. The workplace is [SocioPatterns'](../results/fleet/README.md); neither recording is in this repository. Every question is about a member whom the verifier should allow.

| refused, in % | | just after a contact with the asker | within the hour after | a subkey that it has just handed in | just before a contact |
| --- | --- | --- | --- | --- | --- |
| camps: 160 devices, 4 days, 57,600 contacts | without | 0.68 | 5.29 | 0.73 | 6.14 |
| | iOS | 0.05 | 5.12 | 0.04 | 6.10 |
| | Android | **0.04** | **0.42** | 0 | 0.58 |
| a workplace: 217 people, 12 days, 33,751 contacts | without | 7.18 | 13.3 | 7.58 | 12.0 |
| | Android | **0.04** | **0.26** | 0.06 | 2.24 |
| its first 2 days | iOS | 0.02 | 9.58 | 0.44 | 6.11 |
| a conference: 403 people, 2 days, 26,040 contacts | without | 1.44 | 8.28 | 1.46 | 4.42 |
| | Android | **0.05** | **0.03** | 0.08 | 0.85 |

Without the setting, the largest reason just after a contact was `unconfirmed`, and later it was `just_started`. The first is gone. The second stays after a boot, and after a kill in mid-meeting.

Those runs had 1,000 new facts a day, and the workplace 300, since every device holds every fact in memory. Each is one seed.
At the full 20,000 facts a day, on Android, the first two columns were 0.02 and 0.39 for a day of 48 devices in camps, and 0.03 and 0.03 for the workplace's first day, which ends before most boots matter.

## The checks

Eleven planted bugs each take one rule away, and the simulator's scripts catch each. Two were missed at first: a disk that fails only writes still lets the seals be replaced, and that voids the note by itself.
So the scripts have disks that are read-only, or fail only the log and the home. Nothing is planted for the awaited facts in the stamp.

Seed 44106 of `--resuming` failed, because the judge forgot a device's meetings at a start that died before it had read the note. The next start had rightly resumed.

## When a restart still costs a meeting

A restart still costs a meeting if it cuts a meeting or a commit short, if the device was waiting for a second word, or if its disks were mounted anew, as in a container.
