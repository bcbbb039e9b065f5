# Bug 1522: an orderly stop left an outdated note at rest

Status: open (wrong yes). **An app that can write nothing at all, hears a revocation, and is killed.** It takes `never_restored`, two disks that take no change, and a failed write to the memory that outlasts a process. After its restart the app answers as it did before it heard the revocation. Without `never_restored` it refuses until its next meeting.

A daemon with `never_restored` heard a revocation while every write, rename and removal failed, and refused with `revocation_declined`. Its disks were mended, and it was restarted at once, with SIGTERM, as an operator would.
It then said that the key was trusted. The note from before the revocation was still there, since only maintenance tried again, every 10 s.

The daemon and the bindings now try once more as they stop. The test is `an_orderly_stop_just_after_both_disks_have_healed_leaves_no_outdated_note`.

## After a kill

**Partly fixed.** With strace failing every change of a file, a daemon gave no yes for the thief, was killed, and then said yes. So it did after a stop before the disks were mended.

[The argument that this is forced](../checks/news-checked.md#the-note-that-no-disk-lets-go) looked only at the disks. But a note counts only within one boot, so memory will do. If the note stays and the seals do not change, the device makes an empty file in `/dev/shm`, named after the note's stamp. A start resumes only if that folder is writable and has no such file. The test is in `test_frozen_disks.py`.

A token that must exist would put a file there for every device at all times. To give up the note would raise the refusals from 0.4% to 5% or more.

**Cost.** Two system calls at a start, and an empty file until the next boot for each such outage. Without a writable `/dev/shm`, a restart on Linux costs a meeting.

**What is left.** Android gives an app no memory that outlasts its process, so there it is forced. In one history the app hears a revocation while nothing can be changed, and is killed. In the other it is killed at rest. The next start finds the same bytes in both. To refuse in both is to give up the note, and buys only the time until the first witness that has not heard, since the revocation is gone either way.
The marked test is `a_kill_after_a_revocation_that_no_disk_and_no_memory_took_brings_back_no_yes`.

**An independent check of that argument,** by reading: the two histories are alike, but this is a trade and no proof. To refuse in both costs one meeting after a kill, which ends by itself and needs no thief. It is true that a witness that has not heard brings the yes back either way.

## Shared memory that is cleared

Fixed. systemd's `RemoveIPC` clears a user's files there at the last logout, and the flag went with them. The note's stamp now covers the inode and time of one empty file, `/dev/shm/meetsync-UID`. What clears the flags clears that too, and so voids the note.

It costs one empty file for each user, and a meeting after such a clearing and a restart. Another user who plants that file costs a meeting at each restart, and stops no start. A person who deletes the flag alone is not noticed. The test is `test_and_shared_memory_that_is_cleared`.

## Android: tried, and rejected

A patch refuses in both histories: a platform with no such memory never resumes. The marked test then gets no yes. But the patch's own test gets it back after one meeting with the same witness, since the revocation was never acknowledged and is gone.

It also fails three tests of [the claim](../../docs/promises.md#what-else-the-manual-claims) of release 0.2.0 that "a kill at rest stops no answer", on the platform that the claim was made for. [The lab's row for iOS](../decisions/resuming.md#the-share-of-refusals), which never resumes, has 5.12% of refusals within the hour, against 0.42%. So this case stays open.

**A second independent check** agrees with the first: on Android this is a trade, and not forced. To refuse in both histories costs one meeting, needs no thief, and stops nobody for good. The patch is a real attempt, but it was rejected for its cost: it does end the yes that needs no meeting at all.
The fix for cleared memory holds on real daemons, and its test fails at `2d3048cc`.

**A lead, not built.** As we recall it, Android 11 keeps 128 bytes of an app's beyond its death (`setProcessStateSummary`). They could hold the flag of expiry. That needs a callback into the app, and a phone to try it on.

## A mark that Android keeps

A platform with no memory beyond its process now never resumes, as in the patch. An app can give it some: a `ProcessMemory` (`platform/process_mark.rs`), which `clients/android/src/ExitRecordMemory.kt` builds on `setProcessStateSummary`. Each process writes one random mark there, and its notes' stamps cover that. The next process believes a note only under the mark of the latest exit record. If no disk lets the note go, the process writes a new mark.

The first design handed one mark from process to process. An independent check pointed out that the last process's record may be late, and its predecessor's would then do in its stead. The tests are in `seals/process_memory.rs`.

**What Android's documents say.** We read the reference of `ActivityManager` as Microsoft republishes it for its bindings, since the search gave only the top of Google's page, and `AppExitInfoTracker.java` of the open-source project.

| | |
| --- | --- |
| confirmed | The call exists from API 30, takes 128 bytes, and a later process reads them from the record of this one's death. The system keeps them in its own memory, and not on the app's disk |
| against us | The reference says that it is meant only for analysing an app's health, and that excessive calls may be throttled with an exception. So we call it once in a process, and once more in an outage |
| against us | The source files a record on a background thread, and sorts records by the time of day. So the latest may be missing or misplaced. That costs a meeting, and gives a yes only if the last process could change no file in all its life |
| not confirmed | How many calls are too many. That a write counts once the system has decided to kill the process. That makers' systems keep these records. **Nothing was run on Android, and the Kotlin class was compiled only against stand-ins for three of its classes** |

So it is no guarantee, and the design needs none for a missing, foreign or unwritten mark: each costs a meeting.

**What is left.** The write of the new mark can fail too, as the flag in `/dev/shm` can. Then nothing that the next process can read has changed, and the only other choice is that no kill at rest resumes. The marked test stages that, and stays.

**Cost.** On Android 10, and in an app that does not call `useProcessMemory`, each kill costs a meeting: [the lab](../decisions/resuming.md#the-share-of-refusals) had 5.1% of refusals within the hour for a phone that never resumes, against 0.4%. So does a process that Android starts for something else in between. That was not measured.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

That review proposed one fix: a platform without a memory beyond its process should never resume. That is built, and is what an app gets unless it calls `useProcessMemory`. What stays open needs that memory to fail too, and the next process then reads the same bytes as after a kill at rest. So no further attempt was made.
