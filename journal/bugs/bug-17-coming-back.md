# Bug 17: a restored, wiped or new device took the thief's word

Status: limit B. **A device that is new, wiped or restored believes its first witnesses.** If they have not heard of a revocation, or if two thieves pose as them, the device trusts the revoked key until it meets a holder of the revocation. It reads the same disk, and is sent the same facts, as it would with honest and well-informed witnesses. If it refused in both cases, every new, wiped or rebooted device would stop for good.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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

**Passing a word on does not make it two** (`meeting/hearsay.rs`). A device that has caught up tells its peer which keys all its witnesses had in common, in an optional message that an earlier release skips.

- A fresh key keeps those keys in its seal. A peer that has lost its past counts them as part of that witness's chain. A further root leaves out the other roots, or three roots alone could not bring a wiped one back.
- Two devices in doubt whose second copies are both whole and sealed narrow each other's doubts, like any witness.
- A device in doubt keeps the one device fresh that has caught it up, if that one is confirmed and waits for no second word.

**A snapshot or a bundle is one word too.** A device with no past that takes one keeps the signer's chain in its seal, and those keys are not exempt as its own chain. Its own key and root still are.
That does not apply to a fresh key, or if the old store or the second copy was whole. The bindings say that a key is fresh by `provision(fresh_key=…)`.

`declare-current` is the operator's word that nothing was forgotten. It is the way out where no witness would do. After a wipe or a restore that word may be false, so there the refusal names a snapshot.

## Test

`thieves/never_stale/comeback/`, `thieves/never_stale/wiped.rs` and `processes/never_stale/test_comeback.py`, which showed it; `comeback/{hearsay,mass_loss}.rs`, whose three tests of the new rules failed with `Hearsay` switched off; `thieves/never_stale/seals/`, for false alarms, boots and failing disks.
The simulator's disks get a new mount at each power loss and restore, and `CatchingUp` allows no yes on one possible thief's word. The planted bug is `no-second-word`. Its disks have no inode numbers, so only the tests on real folders see a copy, or two second copies that confirm each other.

## What it cost

- After a boot a device refuses about its first witness, and the teams that witness can sign for, until it meets a second. Two devices that are alone may need `declare-current` after each boot.
- Only Android, and Linux from 6.8, name their mounts, and only ext4, F2FS, XFS, Btrfs, tmpfs and overlayfs are taken to keep inode numbers. Elsewhere every start counts as a boot. Nothing was run on Android or Apple's systems.
- A folder that is moved to another disk must catch up again.
- The lab declares its nodes current, as a fleet that has been running. `meetsync-lab run --after-boot` does not. With it, `every-event` has 4 more refusals and `demo` 1, each against an `expect`, and `stolen-tablet` and `revocation-forms` have none. No answer was wrong. The scenarios with 3 million facts were not played so.
- A fresh key that has had one witness no longer confirms a wiped device about that witness. In a fleet of just those three, it takes a snapshot.
- An app that provisions fresh keys must now say so, or a team that is alone refuses about its admin.
- A tablet with a new disk that is provisioned within its own branch refuses about that branch until it meets another, or is declared current.
- `Hearsay` is 4 bytes and 32 for each key, in the meetings of a device that has had one branch's word. The seal has two more fields.
- Four more syncs for a commit with a revocation, and for a start. That was not timed.

### What is left

Suppose that a restore puts back all that a device can read, and that no clock is trusted. Take an honest run in which a device boots, meets some peers and says yes for a key. Now let it store that key's revocation, be put back, and meet peers that send the same bytes: thieves, devices that were put back too, or devices that have not heard. It says yes again.
So **each honest set-up that must get a yes by itself has a twin that gets a wrong one.** `comeback/limits.rs` has these, as expected failures:

- two devices from images, whose twin is two devices that boot;
- an image and the thief of its own admin, whose twin is a team that is alone;
- two stolen keys, whose twin is two honest witnesses;
- a restored folder and an honest witness that has not heard.

The strict check's scenes `old-folder-thief`, `new-disk-thief`, `former-sponsor-new-disk` and `fresh-key` no longer get a yes for the thief, and `two-restored` and `one-branch` hold. The four still break B7 or B13, because the device meets the thief, and answers about *other* keys on its word. Their twin is an honest first witness.
Precisely: in each, the device holds nothing that names the thief, and the thief sends what an honest admin with no news would. So the meeting (B7), the answers about other keys (B7, B13) and being a witness afterwards (B14, only a fresh key is) happen in the scene if they happen in its twin.
To refuse the meeting would be to refuse every first meeting. To answer nothing before a second witness would only move the twin, to a thief and one device that has not heard, and a wiped device beside one honest branch would refuse everything for good.

**An original folder that is used again after its copy** is forced too, unless every start counts as a boot. The copy may have run on another machine, so the original's bytes, inode numbers and mount are those of a plain restart, and the thief sends what an honest peer would.
If every start counted as a boot, two devices that are alone would need the operator after each restart of the app.

Not tried: a rollback with no new mount, as of a virtual machine; two backups from before there were seals; a device with no second disk, whose copied folder counts only as a boot.

### The twins, case by case

In each row the device reads the same disk and is sent the same facts, by the same keys, in both histories. So it answers alike in both. The honest one must answer by meetings alone (B12 and D23 of [the frozen promises](../../verification/checker/frozen-promises.md)), and no further witness exists there that could end a refusal.

| the expected failure | its honest twin | a refusal there would mean | the twin's test |
| --- | --- | --- | --- |
| `a_device_that_is_opened_with_no_chain_…`: it holds only its key and the charter. The thief of a root that once had its consent enrolls it | That root is honest, and has always been its own. The other roots lie in safes | Every member is below that root, so a wiped tablet that got no welcome refuses everything for good. With its chain it is safe: see [bug 99](bug-99-a-doubted-root-becomes-its-own.md) | `a_wiped_tablet_with_no_chain_comes_back_…` |
| `and_so_does_one_from_an_image`: its chain is cut off, and the thief of another root enrolls it | It was switched off while the fleet was handed over to that root, and boots | Every member is below that root, so each device that was off during a handover refuses everything for good (D17) | `a_tablet_that_was_off_during_a_handover_…` |
| `an_original_that_is_used_again_after_its_copy` | It is restarted, and nobody has copied it. A copy only reads, and may run on another machine, so it leaves no trace | Every restart counts as a boot, and two devices that are alone need the operator each time. That would still leave the thief of its own admin | `a_restart_costs_nothing_…` |
| `a_device_from_an_image_and_a_fresh_key_that_met_the_thief` | It boots, and its only peers are a visitor and a fresh key that caught up from the visitor | The fresh key can get a second word only from the device, and the device only from the fresh key. If neither counts, it refuses about the visitor for good | `a_device_that_boots_beside_a_visitor_…` |
| `two_fresh_keys_from_the_thiefs_snapshot_that_have_met` | A fleet that started from one stick, or from one visitor | All repeat that key for good, so no wiped device is ever confirmed | `a_fleet_from_one_snapshot_…` |

`a_fleet_that_has_one_confirmed_tablet_left_…` is the other way round: the honest fleet refuses, since in [its twin](#a-fleet-that-refuses) the only source of all that anyone knows is a thief, and nothing else is bound to answer. The twin's test is `devices_that_remember_nothing_…`. The two take the same steps and demand opposite ends, so no rule passes both.

The first two are a choice between a wrong yes and a refusal that only the operator can end, on every such device. They are not impossible to refuse.

For the fourth, a device that has only booted was made to read `Hearsay`, like one that has lost its past. The test still failed: at their first meeting the fresh key takes the device for its second word, and at the next it names no keys. That puts the yes off by one meeting and costs every honest fleet one, so it was not kept.

An independent check read these rows, and ran each twin. In each, the two histories give the device the same bytes, and it found no rule that tells them apart. The fourth twin had no test, and has one now.
But the third and the fourth are choices too, like the first two. A device that boots beside the visitor alone already needs the operator, so to refuse there would widen a cost that is accepted, and not add a new kind. Only the fifth and the fleet that refuses set two demands against each other outright.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `must_be_confirmed_by` | A key on the device's own chain had to confirm it | Only its own root must |
| the simulator's `Progress`, after a complete meeting | It had to answer about its witness | It may refuse as `unconfirmed`, only after a new mount, a failed write or a failed read at a start, and only if the witness's chain leaves its own |
| the simulator's healing | Every confirmed member had to answer | The same, after `declare_current` on one that says `unconfirmed` and for which no witness is left |
| `library/store/damage.rs` | The seal is a new file | Damage to it need not be reported, as for the reserve |
| `meetings/witnesses/answers.rs`: two of `a_first_witness_is_not_believed_…`, and `a_key_on_its_own_chain_confirms_…` | They took a wiped device's own admin and coordinator for above doubt | The same steps, with the coordinator as the doubted key, the device in another region, and the root as the key that confirms |
| `meetings/bounded_floods/allowances.rs`: `a_new_device_catches_up_beside_…`, `a_revocation_that_is_stranded_…` | Their new device was a wiped one, confirmed by its own admin | It has a fresh key. The assertions are the same |
| `checker/judge`: `freshness.py`, `reasons.py`, `snapshots.py`; one row of `checker/tests/test_limits.py` | Any key on the own chain had to confirm, and a confirmed or new device could never say `unconfirmed` | Only with a whole second copy. The refusal must name a key on a witness's chain, and ends with a complete meeting outside it. The judge does not know of mounts, so it allows that after every start |
| the lab's `a_wipe_leaves_no_copy_…`, and line 55 of `scenarios/every-event.jsonl` | A node that had lost both copies was confirmed by its own admin, and a restored node was a witness | It must refuse, and say yes for its root once it has met a true witness |
| the set-up of the `compaction` and `requests` drills | They start from copied folders, which now count as restored. Each compacted store was whole, but had not caught up, and the verifier refused as `not_caught_up` | `declare-current` follows each copy. Their kills, timing and judges are the same. The witness of `requests` is put back on purpose, so that it lacks the revocations. With that alone, both passed 8 kills at `df9cebb`. An independent check found them as strict: no store is declared current after a kill. A compacted store that had to catch up after its kill was caught, and so was a verifier that was put back and declared current, for each of its datagrams |
| the simulator's `Freshness`, `CatchingUp` and `Progress`, for `Hearsay` and snapshots | Only a confirmed peer kept a device fresh; a first witness's branch stayed doubted until the device was confirmed; the own chain never waited | A peer in doubt keeps a confirmed device fresh if its last doubted key is that device's, and is no second word. After a fresh key's `Hearsay`, that witness need not confirm, a second may clear the first, and a first that is its own root is not doubted. Keys on the chain of a snapshot's signer may wait. **Stricter:** once the wait has been seen to end, only a new mount or a failing disk excuses `unconfirmed` |
| `checker/judge`: `readiness.py`, `freshness.py`, `snapshots.py`; the lab's `witnessed` | The same, and only a confirmed peer could confirm | The same. Two devices that have caught up and may have whole second copies may confirm each other. **Stricter:** no wait after a plain restart with a seal that names its mount, and no excuse for a compaction |
| `stories.py` | It faulted refusals that no meeting can end: a declined roster whose only copy is lost, and a device all of whose witnesses lie below the doubted key | In just those two cases it first lets a period pass, or does what the refusal advises. Whatever is left is a fault. 22 stories before that change and 9 after had no fault, and none of the 9 needed a cure, so that code has not run |
| `meetings/converging/honest_teams.rs`: `a_team_that_was_provisioned_from_a_snapshot_and_got_no_welcome` | Its tablets were opened as wiped ones, and so did the very same as the victim of `a_snapshot_by_the_thief_of_its_own_admin` | They are provisioned as the fresh keys that they are. The assertion is the same |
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
For the thief of the own admin, and for an old bundle in a network of two, it holds only because a lone team and a first pair must answer without an operator. These are expected failures. A thief that brings its own enrollment no longer gets a yes after an honest witness, since [that hands over the orphan](bug-13-revocations-left-behind.md).

The replaced tests pinned the old rule, and their replacements were read and found as strict, but for two, which have been narrowed since: the judges allowed `unconfirmed` after any later start, and `snapshots.py` excused a compaction. That check did not cover `Hearsay`, the rule for snapshots, or what the judges have changed for them.

A second check traced seeds 72001845 and 9000416. In both, a key confirms under its second sponsor only after another witness has vouched for it, which is what was promised. So the old check was wrong. Its replacement took any witness that had been heard at all, and now asks that the device lacks nothing which that witness owed it.
Seed 91001451 showed a false refusal: a key was answered for, and then refused as `unconfirmed` once it had been a witness itself. The operator had added its admin's enrollment during a meeting, so only the enrollment below counted as shown. The second word now follows the rule of [bug 14](bug-14-late-enrollments.md), that whoever held an enrollment held those above it. The seed is the test. Neither change has had a check of its own.
A third check agrees with the new `CatchingUp`. With a fault planted that lets a witness of the same branch confirm, it and the old check fail the same 114 of 1,000 seeds. That check found [bug 74](bug-74-an-answer-lapses-as-unconfirmed.md).

A fourth read what the judges have changed for `Hearsay` and snapshots. One check of each judge was too wide, and [has been narrowed](bug-98-a-subtree-that-was-never-handed-back.md#the-independent-check). The recorder [did not allow for two hubs that confirm each other](bug-107-two-hubs-confirm-each-other.md).

## A fleet that refuses

In the strict check's random faults, so many devices were wiped or restored that all the confirmed ones lay below one key. No meeting then confirmed the rest, and the last confirmed device had no witness and refused everything.

Now that device answers again once it has caught another up. And the fleet comes back by meeting if two devices outside that branch have kept their second copies, as they do after a wipe, damage or an old store.

**The rest is forced.** Let T be the last confirmed device, and let every device that it can reach have lost both copies. Take the run in which all meet, and the same run in which T had been revoked before the losses, by any key above it.
No disk that takes part holds a trace of that, and T's thief sends what T would. So every device sees the same bytes in both, and a yes for T in the first is a yes for a thief, on its word alone, in the second. The same goes for each key above T, whose thief can enroll a T.
`limits.rs` has the first run, as an expected failure, and `mass_loss.rs` the second. With one whole second copy the twin is a copy that has missed the revocation, which `seals/faults.rs` stages.
So those devices refuse about that one chain, and go stale between their meetings with T. `declare-current` on one of them ends it. A snapshot alone [no longer does](bug-103-one-word-counts-twice.md).

Two ways out were thought through and not built:

- *A device in doubt is a witness for all but what it doubts.* It ends no doubt, since all doubt the same keys. And a wiped device that has met only a thief would keep others answering, which B14 forbids.
- *A device that has met every member may stop doubting.* It has its list of members from the thief.
