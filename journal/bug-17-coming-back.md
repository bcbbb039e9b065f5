# Bug 17: a restored, wiped or new device took the thief's word

## How it showed

A device was put back from a backup that lacked a revocation, met the thief, and trusted it. Two restored devices vouched for each other. A revoked sponsor confirmed itself to a wiped device, and a new device believed its first witness about that witness.

## Cause

A restore looked like a restart, after which any one witness was believed. And any key on a wiped device's own chain confirmed it.

## Fix

**A witness does not vouch for a key on its own chain, whenever the device may have forgotten** (`device/second_word.rs`). Each of the two folders has a **seal**, a file that holds its own inode number and time of birth (`store/seal.rs`, `ingest/seals.rs`).
It is made anew at each start and before each commit with a revocation, so every backup that lacks a revocation holds a seal that no longer fits.

| at the start | the device | until |
| --- | --- | --- |
| the seal is intact, and names this boot and mount | answers as before | |
| another boot or mount, no seal, or a new store | gives no yes about a key for which only its own branch has vouched. Its own chain is exempt | complete meetings have vouched for every key. Such a meeting must have [shown](bug-14-late-enrollments.md) the key |
| the seal is another file's, or the store was wiped | has lost its past: it doubts the keys common to all its witnesses' chains, and is no witness. Its own key and root are exempt, and all its own chain if its second copy is whole and sealed | none is left, or a vouched bundle or snapshot |

`declare-current` is the operator's word that nothing was forgotten. It is the way out where no witness would do. After a wipe or a restore that word may be false, so there the refusal names a snapshot.

## Test

`thieves/comeback/`, `thieves/wrong_yes/wiped.rs` and `processes/test_comeback.py`, which showed it; `thieves/seals/`, for false alarms, boots and failing disks.
The simulator's disks get a new mount at each power loss and restore, and `CatchingUp` allows no yes on one possible thief's word. The planted bug is `no-second-word`. Its disks have no inode numbers, so only the tests on real folders see a copy.

## What it cost

- After a boot a device refuses about its first witness, and the teams that witness can sign for, until it meets a second. Two devices that are alone may need `declare-current` after each boot.
- Only Android, and Linux from 6.8, name their mounts, and only ext4, F2FS, XFS, Btrfs, tmpfs and overlayfs are taken to keep inode numbers. Elsewhere every start counts as a boot. Nothing was run on Android or Apple's systems.
- A folder that is moved to another disk must catch up again.
- The lab lays its nodes out and declares them current, and the checker's kit has no seals. So the lab's scenarios do not show the refusals after a boot.
- Four more syncs for a commit with a revocation, and for a start. That was not timed.

### What is left

Suppose that a restore puts back all that a device can read, and that no clock is trusted. Take an honest run in which a device boots, meets some peers and says yes for a key. Now let it store that key's revocation, be put back, and meet peers that send the same bytes: thieves, devices that were put back too, or devices that have not heard. It says yes again.
So **each honest set-up that must get a yes by itself has a twin that gets a wrong one.** `comeback/limits.rs` has these, as expected failures:

- two devices from images, whose twin is two devices that boot;
- an image and the thief of its own admin, whose twin is a team that is alone;
- two stolen keys, whose twin is two honest witnesses;
- a restored folder and an honest witness that has not heard.

The strict check's scenes `old-folder-thief`, `new-disk-thief`, `former-sponsor-new-disk` and `fresh-key` no longer get a yes for the thief, and `two-restored` holds. The four still break B7 or B13, because the device meets the thief, and answers about *other* keys on its word. Their twin is an honest first witness.
`one-branch` still ends in refusals, since the scene does not run `declare-current`.

Two more in `limits.rs` are not forced, and were not fixed: a snapshot by the thief of the device's own admin, and a fresh key that repeats as a witness what the thief told it.
Not tried: a rollback with no new mount, as of a virtual machine; two backups from before there were seals; a device with no second disk, whose copied folder counts only as a boot.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `must_be_confirmed_by` | A key on the device's own chain had to confirm it | Only its own root must |
| the simulator's `Progress`, after a complete meeting | It had to answer about its witness | It may refuse as `unconfirmed`, only after a new mount, a failed write or a failed read at a start, and only if the witness's chain leaves its own |
| the simulator's healing | Every confirmed member had to answer | The same, after `declare_current` on one that says `unconfirmed` and for which no witness is left |
| `library/store/damage.rs` | The seal is a new file | Damage to it need not be reported, as for the reserve |
| `meetings/answers.rs`: two of `a_first_witness_is_not_believed_…`, and `a_key_on_its_own_chain_confirms_…` | They took a wiped device's own admin and coordinator for above doubt | The same steps, with the coordinator as the doubted key, the device in another region, and the root as the key that confirms |
| `meetings/allowances.rs`: `a_new_device_catches_up_beside_…`, `a_revocation_that_is_stranded_…` | Their new device was a wiped one, confirmed by its own admin | It has a fresh key. The assertions are the same |
| `checker/judge`: `freshness.py`, `reasons.py`, `snapshots.py`; one row of `checker/tests/test_limits.py` | Any key on the own chain had to confirm, and a confirmed or new device could never say `unconfirmed` | Only with a whole second copy. The refusal must name a key on a witness's chain, and ends with a complete meeting outside it. The judge does not know of mounts, so it allows that after every start |
| the lab's `a_wipe_leaves_no_copy_…`, and line 55 of `scenarios/every-event.jsonl` | A node that had lost both copies was confirmed by its own admin, and a restored node was a witness | It must refuse, and say yes for its root once it has met a true witness |
| the set-up of the `compaction` and `requests` drills | They start from copied folders, which now count as restored. Each compacted store was whole, but had not caught up, and the verifier refused as `not_caught_up` | `declare-current` follows each copy. Their kills, timing and judges are the same. The witness of `requests` is put back on purpose, so that it lacks the revocations. With that alone, both passed 8 kills at `df9cebb`. An independent check found them as strict: no store is declared current after a kill. A compacted store that had to catch up after its kill was caught, and so was a verifier that was put back and declared current, for each of its datagrams |
| `test_bindings.py`: `test_a_wiped_device_doubts_…`, `test_a_device_follows_a_handover_by_itself` | A new device took its first witness's word about that witness | The first expects the refusal, and a yes after `declare_current`. The second meets the root once before it consents |

## The independent check

With real daemons the rule held against a stolen tablet's own snapshot, the field guide's restore with and without the second copy, and backups from before the upgrade. Second sponsors and puppets were only read through, beyond the tests above. A restart and a compaction cost no answer, and a repair or `provision` one meeting.
The seal tests, the README and the field guide pass on ext4, tmpfs and overlayfs, and `scripts/comeback-disks` passes. With `no-second-word` planted, 34 of 100 seeds fail.

These broke, and were mended. The mends have had no check of their own.

| what broke | the mend | test |
| --- | --- | --- |
| **`declare-current` cured nothing where every start counts as a boot**: it needed the daemon stopped, and its word ended with its process. Shown with a mount namespace for each start | It goes through the daemon, as `POST /v1/declare-current` | `cli/stores.rs` |
| It made a witness of a new or empty store, and the refusal advised it to a wiped device | Such a store refuses it, and the advice names a snapshot | `seals/restores.rs` |
| **A yes for the thief** after a restore: from a backup whose seal is a hard link; from one made while there was no room for a seal; from before a revocation that was in the spare, or in a pending notice | The old seal is spoilt once it is replaced; an empty one stands in; both ways renew the seals | `seals/restores.rs` |
| **A yes for the thief** from a new key that started from a snapshot or a bundle of any age | A snapshot must hold the device's enrollment, and a bundle counts so only in a network of two. Other new devices wait for a second word | `test_comeback.py` |
| `DeviceFolder::create` declared any snapshot current | The lab asks for that by name | |
| Seed 72001845: the simulator still forbade a first witness to confirm under a second sponsor, though another witness had vouched for it | It allows that, and only that | the seed |

**The argument holds** for two images, and for a witness that has not heard. It also covers two devices that start from one old snapshot, whose twin is a fleet that starts from a stick.
For the thief of the own admin, and for an old bundle in a network of two, it holds only because a lone team and a first pair must answer without an operator. These are expected failures, and so are two that are not forced:

- an original folder that is used again after the device has gone on in a copy of it. Only counting every start as a boot would prevent that;
- a thief that brings its own enrollment after the wait has ended, if no witness held that enrollment.

When all confirmed devices that are left lie below one key, the others stay unconfirmed until one is provisioned from a snapshot. The strict check's fleet can end so, since it does not do that.

The replaced tests pinned the old rule, and their replacements were read and found as strict, but for these: the simulator and the history checker allow `unconfirmed` after any later start, so only `seals/boots.rs` holds that the wait ends; and `snapshots.py` still excuses a compaction, which no longer forgets anything.

A second check traced seeds 72001845 and 9000416. In both, a key confirms under its second sponsor only after another witness has vouched for it, which is what was promised. So the old check was wrong. Its replacement took any witness that had been heard at all, and now asks that the device lacks nothing which that witness owed it.
Seed 91001451 showed a false refusal: a key was answered for, and then refused as `unconfirmed` once it had been a witness itself. The operator had added its admin's enrollment during a meeting, so only the enrollment below counted as shown. The second word now follows the rule of [bug 14](bug-14-late-enrollments.md), that whoever held an enrollment held those above it. The seed is the test. Neither change has had a check of its own.
Seed 112000602 is open, as [bug 74](bug-74-an-answer-lapses-as-unconfirmed.md), and is an expected failure in the simulator's `seeds.rs`. A device names a team's roster, and refuses it as `unconfirmed` during a meeting with that team's admin. It failed before these changes too. It is a refusal and no wrong answer, and its cause was not traced.
A third check agrees with the new `CatchingUp`. With a fault planted that lets a witness of the same branch confirm, it and the old check fail the same 114 of 1,000 seeds. That check found [bug 74](bug-74-an-answer-lapses-as-unconfirmed.md).

## A fleet that refuses

In the strict check's random faults, so many devices were wiped or restored that all the confirmed ones lay below one key. No meeting then confirms the rest. `d65c0dc` had that limit too, but its random run did not reach it, and both runs since this fix have. `declare-current` or a snapshot on one device ends it. `a_fleet_that_has_one_confirmed_tablet_left_recovers_by_meeting` shows it, and is expected to fail. The fix stays, since what it replaced was a yes for the thief.
