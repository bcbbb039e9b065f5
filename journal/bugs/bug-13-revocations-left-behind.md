# Bug 13: a revocation stayed behind if its key had no live enrollment

Status: open (wrong yes). **A revoked key that is enrolled again, on a device that has never held its first enrollment.** When a key and its sponsor are both revoked, such a device takes only a limited number of the revocations below that sponsor. A thief who signs thousands of revocations can exceed that number, and so can the revoked subkeys of a whole region, or of hundreds of retired devices, for a device that joins afterwards. If another admin then enrolls the key again, devices that lack its revocation trust it. That ends once the new enrollment reaches a device that holds the revocation: in a model of 40,000 devices, 99% refuse the key within 5 to 7 hours. To be sure at once, revoke the key again on its new sponsor's device.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A device had a complete meeting with a holder of a revocation, and did not get it. Later it got an enrollment of that key, agreed on it with a third device, and said yes. A scanned `export --urgent` was enough, or the fall of the key's admin and a second sponsor.

## Cause

A revocation crossed as the mark of a live enrollment, or inside a live notice. An **orphan** has neither, so no sum showed that a peer lacked it.

## Fix

A meeting compares a digest of **all** revoked keys. It is folded into the first fingerprint, so two equal devices pay nothing. If it differs once all else has been asked about, each side names its orphans, and asks for those that it lacks (`meeting/orphans.rs`). The meeting is not complete before that, and [no device catches up](bug-100-caught-up-before-the-orphans.md). No sum changes, nothing is signed, and no cut-off enrollment travels.

The bounds (`ingest/orphans/`) follow from the store alone, so neither a restart nor a compaction gives more room or loses an orphan. Subkeys and unknown keys are treated like any other.

| | bound |
| --- | --- |
| named in a round, from below one revoked key | 512: the 256 admins and devices known longest, and the 256 keys revoked last, each shared down the tree |
| named in all | 4,096, shared down the tree |
| taken, if any enrollment of the key is held | each, since the enrollment has paid for it |
| otherwise, by one signer | 256 |
| by all signers in a subtree | 4,096 for a team's admin, twice as many for each level above, half for each below |
| by signers that are not known | 1,024 |

A room is charged to the revocation's signer, which nobody can forge. So one thief fills at most half of any room above it.

Three attempts failed before. Orphans in the sums made honest devices send the same 365 KB in every meeting. Naming a fixed 256 members missed subkeys and unknown keys, and lost them at a compaction. Having `add_facts` sign notices made a store hold more than it was given.

### Why the flood contract was wrong

`cut-off-facts` allowed no revocation of a key without a live enrollment to cross. The frozen promises ask for just that: B16 for "every valid revocation of a key that was ever enrolled", and D19 that every device passes one on. D14 forbids only what is *below* a revoked key, and a revocation has no chain.
No rule can meet both. What an admin signed before the theft looks like what its thief signed. A notice by whoever revokes the admin fails if that one never holds the orphan, or if the thief revokes itself. Asking once an enrollment turns up fails if the holder is not met again.
`slowdown-once-revoked` is unchanged, since orphans cross last.

## Test

`thieves/revocations_cross/left_behind.rs`, and `thieves/revocations_cross/carried/` with its three searches. They were expected failures, and so failed without the fix. `carried/bounds.rs` is new: the rooms, a cut, a full disk and a lying peer. The scenes `bare-revocation`, `revoked-in-handover` and `second-sponsor` pass.
Two more tests depend on the salt: with another value of the feature bits, `junk_that_has_to_be_sent_again…` got 1,963 of 2,000 facts across, and the saved flood `huge-facts-overdue` took longer than its record.
The simulator and `checker/judge/meetings.py` now demand that a complete meeting leaves no revocation behind, short of the bounds. The planted bug is `orphans-not-named`.

## What it cost

- A feature bit and a message. With an earlier release no orphans are swapped, and all else is as before.
- A meeting in which orphans differ takes one more round trip for the names, and one for each 128 orphans, at about 230 bytes each. The dialer adds 19 bytes to a flight whenever its revoked keys have changed.
- A revoked thief's flood now puts up to 512 revocations on the link in one meeting, about one second, until the rooms are full. After that, devices that hold different parts of it still name up to 28 KB of it to each new peer, and never have equal first fingerprints. A live thief can make that 74 KB. [Bug 145](bug-145-a-flood-of-names.md) has what followed from that, and [bug 146](bug-146-a-large-dead-subtree.md) adds to it.
- A stolen team's admin can put 0.8 MB more on a disk, or 5 MB if it pads its revocations.
- The first meeting after a start scans the index of revoked keys. The first in which they differ scans the marks too, and reads each orphan. The list of orphans then stays in memory. None of this was timed.

## What is left

An orphan stays behind past a bound. If its key is then enrolled by a live sponsor, a witness that lacks the revocation gives a yes. Two tests in `carried/bounds.rs` are expected to fail.

**Some bound is forced.** Assume that a device takes at most B bits on account of a dead or full subtree, that a stolen key can consent again, and that an honest new key gets a yes some day without one particular holder being met again.
A thief enrolls more than B keys, and revokes any subset of them on the holder. Two subsets then give the same bytes in a meeting, and some key is in one only. A live sponsor enrolls that key. The device has seen the same in both worlds, and must say yes in one.

**One room is shared by all.** If a device knows neither the key nor the signer, any thief can have used up that room, and so can a compaction of a dead subtree with over 1,024 such revocations. While nothing below a revoked key travels (D14), such an orphan looks like one that a thief made with fresh keys. A room for each carrier would give a thief as many rooms as there are honest devices.

A meeting that is cut may end before the orphans: see [bug 78](bug-78-a-cut-meeting.md). A revocation whose key has a live enrollment at the holder is no orphan, also in a full subtree: that is [bug 3](bug-03-tight-disks-and-crowds.md).

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the flood search's `cut-off-facts` | See above | Dead facts and second revocations still count from the first. An orphan is excused only if it was offered as one, and within 512 a meeting for each dead subtree and the signer's room. `orphans_are_excused_only_if_offered…` tests the judge |
| the simulator's `CutOffTaken`, `CutOffSent`; `checker/judge/travel.py`; the lab's `count_needless_revocations`; and their own tests and stories | They allowed no orphan | The simulator: only one that was named on that link, or asked for. The checker: only beside a full meeting of two new devices, within the signer's room. The lab: only in a full meeting, with no live enrollment at the giver, 512 for each dead subtree |
| `meetings/bounded_floods/dead_subtrees.rs`, `no_piece_of_a_revoked_keys_flood…`; `meetings/bounded_floods/floods.rs`, `life_of_a_flood` and `a_revoked_flooders_revocation…`; `thieves/theft_stays_local/accomplices.rs`, `a_revocation_takes_no_cut_off_enrollment_along` | They counted revocations as dead facts | Dead facts are still 0, and revocations are counted against the bound. The first two add the orphans' own airtime, 240 bytes each, for the one shape that has any. The honest facts must still cross in the old second |
| `carried/attacks.rs`, `long_chains_…` and `a_revocation_of_an_unknown_key…` | They were written for attempts that failed: one expected dead chains to cross, the other a file of 100 to stay behind | No dead chain crosses. Revocations stop at exactly the bound, and a compaction gives no more room |
| `wrong_yes/late_enrollment.rs`; `shared_keys.rs`, `a_cut_off_revocation_travels_once…` | They need a revocation that stays behind | The same assertions, with the signer's room used up first |
| the simulator's `a_meeting_that_is_cut_inside_a_flood_ends_partial` | The feature bit changes every meeting's salt. For the flood of revocations with the listener as its holder, partial at 60,000 bytes then held in 2 of 8 seeds: a span is asked about twice, and races with the cut. No orphan is involved. With the bit off it ended cut in 1 of 3 seeds, and so it did with an unused bit | The other floods as before, and all honest facts outside the flooder's subtree must have crossed, which is new. For that one, all honest facts must have crossed at 60,000 bytes, and it must be partial at 120,000, still inside the flood. **This is looser** at 60,000 bytes, where it now ends cut |
| the simulator's `a_revocation_below_a_stolen_coordinator_crosses…` | An expected failure of bug 54 that passes with the new salts. Bug 54 is not fixed | It plays the same case with the giver listening too, which still fails. The mark stays |
| `comeback/limits.rs`, `a_thief_that_brings_its_own_enrollment_after_the_devices_own_admin` | An expected failure of bug 17 that this fixes | The mark is off |
| `frozen/wire/messages.rs`, `no_message_or_value_in_one_has_been_added` | It asks for a feature bit and a fixture of its own | It passes over the messages that have those |

### The saved seeds

The new salts changed most stories. All saved seeds stay and pass, and each was run with its own fix taken out. 91001451 and 72000035 then still fail. The others no longer show their bugs, so these were added, and each fails without its fix:

| seeds | now |
| --- | --- |
| 7012900, 7178261 | `found/once_seeds.rs`, `a_long_chain_that_releases_…` |
| 72001845, 9000416 | there too, `a_first_witness_may_confirm_…` |
| 87002681 | there too, `a_stall_of_the_listeners_disk_…` |
| 61163054 | `transfer/outbox.rs`, `a_probe_is_answered_although_…` |

Not tried: 7131820, whose fix the spare has replaced; 112000602, for which [bug 74](bug-74-an-answer-lapses-as-unconfirmed.md) has a script; and 61010636 and 61181286.

## The independent check

It found three faults, each on real daemons and with a control: [a flood of names kept devices from catching up](bug-145-a-flood-of-names.md), [honest revocations in a large dead subtree never crossed](bug-146-a-large-dead-subtree.md), and [a thief could fill a disk](bug-148-a-room-that-a-thief-could-empty.md). The mends have had no check of their own.
By reading, no message can make a peer panic, or ask or send without end. The argument that some bound is forced holds, but covers only how much differs, not how much both hold.

The replaced tests and judges were read against the old ones:

- **As strict as the new rule allows:** the flood contract, the lab's judge, and the tests of floods, accomplices, `attacks.rs`, `shared_keys.rs` and the frozen wire. The contract was wrong, as argued above. Dead facts are still counted from the first.
- **`late_enrollment.rs`** still shows bug 14. With `late-enrollment-counts-as-agreed` planted, five of its six changed cases fail. The sixth gives the enrollment to both sides during the meeting, and passes with that bug planted.
- **`a_meeting_that_is_cut_inside_a_flood_ends_partial` was looser than it had to be.** It excused either holder, where only the listener had failed. The dialer must be partial at 60,000 bytes again. The listener's case stays looser than before, since no promise says by which byte a meeting is partial.
- **Wider than the rule:** the simulator holds no orphan against a room, and excuses any that stays behind once the giver has over 512 in all. The history checker counts a signer's room only between two readings, and the flood search no subtree's room. So none of them could see bugs 146 and 148, and only `thieves/revocations_cross/carried/` guards those.
- **Bug 54's expected failure** panicked on its new case, so its old one no longer ran. That loosens nothing while it is expected to fail.
- **`the_largest_mark_fits_a_slot`** (`bc02bb7d`) was wrong: it counted the two bytes of each default lineage twice. A mark has two lineages of at most 20 bytes, so the new figure is the true largest size.

## Taking every orphan

**Tried, and not kept** ([patch](bug-13-no-rooms.patch)). Without the rooms both marked tests pass, and four other tests in `carried/bounds.rs` fail. One tablet's thief then plants all its 12,288 revocations in place of 3,072, and none is ever deleted.
Any larger room leaves [the two histories](#what-is-left) as they are.

## Why it stays open

[A design that ends it](../rejected/origins-and-closings.md) failed its review, as did five smaller changes. That entry also has the times in which gossip heals it.

## After a compaction, and in a handover

**Fixed for every device that holds or has compacted an enrollment of the key.** An independent review showed that this half needs no thief. A region's 40 devices had revoked 1,500 subkeys, and the region fell. A peer that had compacted first got 1,024 of those in four complete meetings, and trusted one that was enrolled again.

`compact` had thrown away the proof that those revocations were paid for, so all of them fell into the room for strangers. It now keeps 8 bytes for each key whose enrollment it drops. Such a key counts as prepaid, its revocation uses no room, and [the cross-check](../decisions/cross-check.md) asks about it. A successor in a handover holds the old enrollments, so the cross-check covers it too.

The tests are in `thieves/revocations_cross/carried/cross_check.rs`. While the list was not read back after a restart, `a_compaction_and_a_restart_leave_…` left 988 of 1,500 behind. On real daemons with 3,000, release 0.3.0 left 1,976 behind in five complete meetings. Now the first brings all, also from a holder of 0.3.0, and the next takes 2,459 bytes. The fix adds no refusal.

**What is left** is a device that has never held an enrollment of the key: one that joined after the fall, or was wiped, or was provisioned from the snapshot of a compacted store. With a thief's flood, some bound is forced there. Without one it is only the size of the rooms, and [turnover](../decisions/turnover.md) has why those were not enlarged. The three marked tests are of floods, and are unchanged.
