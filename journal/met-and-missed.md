# What three redesigns were to show, and what they have shown

Each row is one requirement that was set for [the home](home.md), for [the tools](one-secret.md), or for plain use. "Met" names the tests or the entry that show it. They were looked up for this page, and not all run again.
A miss has its reason, and says where that is only argued.

## One home for revocations

| requirement | state |
| --- | --- |
| A revocation that was taken outlasts a power cut and any one file | Met: `never_forgotten/kept/`, `home/` and `uncopied.rs`, which ends bugs [1220](bugs/bug-1220-seen-while-only-the-log-has-it.md), [1222](bugs/bug-1222-provisioned-beside-a-full-disk.md) and [1340](bugs/bug-1340-a-failed-fill-of-the-second-copy.md) |
| A full, failing or repairing device takes them and hands them on | Met: `kept/full_disk.rs`, `home/handing_on.rs`, `test_under_repair.py`. **Missed** where the device does not start ([990](bugs/bug-990-a-start-needs-a-write.md), [991](bugs/bug-991-a-bad-sector-beside-the-log.md)) |
| One that finds no room is not acknowledged, and its key gets no yes and no meeting | Met: `doubted/`, `home/room.rs`, and `kept/failed_syncs.rs` for [1031](bugs/bug-1031-a-disk-that-loses-all-but-the-label.md). Past 98,000 unknown keys it is limit D |
| That ends with no operator | Met whenever a peer holds the revocation: `doubted/cures.rs`. **Missed** if none does, after 4,750 from one team on a full disk ([1341](bugs/bug-1341-a-name-that-nobody-can-fill.md)) |
| A meeting that could not store something is not complete | Met: `test_complete_means_stored.py` |
| A revoked thief's revocations cost others no more than before | Met: [16,249 bytes before and after](home.md), `test_cut_off_room.py`, `test_quiet_revocations.py` |
| A restore shows without times of birth | Met: `a_restore_in_place_is_noticed_without_times_of_birth` |
| No refusal for good once there is room and the peers hold what is lacking | Met in [the checker's runs](results/promise-checks.md). **Missed** after the alarm of [992](bugs/bug-992-an-alarm-for-a-stored-record.md) and [993](bugs/bug-993-the-upgrade-widens-a-mark.md) |
| A bad sector of the log is repaired from peers | Met: `faults/bad_sectors.rs` |
| The spare, the shelf and the unpaid list are gone | Met. Only the migration reads their files |
| Formats 12 to 14 open whole, under faults, and validity is checked again | Met: `frozen/migration.rs`, `old_stores.rs`, `test_upgrading.py`, `test_invalid_pending.py` |
| Each known bug of this kind is ended or a limit, and [807](bugs/bug-807-two-seeds-that-stay-open.md) and [809](bugs/bug-809-two-more-seeds.md) are traced | Met, with the rests of [481](bugs/bug-481-a-revoked-thief-plants-revocations.md), [496](bugs/bug-496-a-refusal-without-proof.md) and [785](bugs/bug-785-an-unpaid-revocation-is-never-passed-on.md) as limits. **Missed** for [371](bugs/bug-371-an-answer-before-the-remnants.md): the rule that ends it refused about all 24 teams of its test, where none is refused now |
| The old tests are restated, and that is checked | Met: [the list](home-tests.md), [the check](restated-tests-checked.md) |
| 30,000 fresh seeds pass | **Missed.** Of the last 20,000, two still fail, by [1341](bugs/bug-1341-a-name-that-nobody-can-fill.md). [The others are traced](failing-seeds.md). Only 4,500 were run since, and one failed on a refusal |
| The strict check and the history checker find nothing, with disks that fill | **Missed** in [the last run](results/promise-checks.md). The strict check found nothing. The history checker found bugs 1503 and 1561 on partial devices, and raised two alarms that seem to be its own mistakes |
| An independent attack, with two faults in a row | Met: [home-check](home-check.md), `test_two_faults.py`. The fixes of [1031](bugs/bug-1031-a-disk-that-loses-all-but-the-label.md), [1220](bugs/bug-1220-seen-while-only-the-log-has-it.md) and [1340](bugs/bug-1340-a-failed-fill-of-the-second-copy.md) came later |
| The slowest 1% of `meetings` against 0.1.0 | Met: [1.15 round trips, from 1.21](home.md) |

## The tools do not guess

| requirement | state |
| --- | --- |
| One secret in a folder, replaced in one rename; `--yes` gives up no admin's key | Met: `test_moving.py`, `test_joining.py`, `cli/fresh_keys.rs` |
| Nothing is revoked or signed again unasked, and earlier keys are shown | Met: `test_earlier_keys.py`, `test_following.py`, `keys-left.test.js`. **Missed** for admins if a request has no trail ([1015](bugs/bug-1015-a-request-without-its-trail.md), [1018](bugs/bug-1018-a-second-sponsor-hides-an-earlier-key.md)), and behind decoys ([292](bugs/bug-292-a-decoy-hides-the-earlier-key.md)). See below |
| A handover copies all or refuses, and only a person runs a late copy | Met: `test_handover_gaps.py`, `test_accepting_unseen.py` |
| An undone removal or addition is flagged, and can be confirmed | Met: `test_undone_edits.py`, and `test_nothing_unseen.py` for [1016](bugs/bug-1016-a-false-flag-after-a-swap-by-hand.md). An edit adds [310 bytes](roster-edits.md). **Missed** for a removal by 0.1.0 ([1030](bugs/bug-1030-removals-that-the-last-release-signed.md)), and [569](bugs/bug-569-a-settled-conflict-is-flagged-anew.md) is a false flag. See below |
| A standing deputy | Met: `test_standing_deputy.py` |
| The rules live once | Met, by reading: `device/workflows/` |
| The side files are gone, and an upgrade loses no secret | Met: `MovedUnderAnEarlierRelease`, `test_upgrading.py` |
| Each known bug of this kind, and of the console, is ended or a limit | Met but for [292](bugs/bug-292-a-decoy-hides-the-earlier-key.md) and [569](bugs/bug-569-a-settled-conflict-is-flagged-anew.md), and for removals by 0.1.0. The console's are in `tests/browser/` |
| 500 fresh stories find no revoked key allowed, no hidden key and no unseen edit | [674 ran](one-secret.md#the-stories). In one a refused device's revocation stayed behind, which is limit G |
| The README's lines and the field guide run; an independent attack | Met: `cli/field_guide.rs`, [check-of-the-tools](check-of-the-tools.md) |

## Plain use

| requirement | state |
| --- | --- |
| Nothing that a daemon writes to holds up a meeting, and it dies only when told | Met: `test_unread_output.py`, `test_modem.py`, `test_daemon_stays_up.py` |
| Each of many callers' announcements is read | Met: `cli/many_callers.rs` |
| A meeting ends soon after its link, within its memory | Met: [934](bugs/bug-934-a-meeting-reads-every-dead-key.md) |
| `status`, `metrics` and lists cost what they return | Met: `cli/pages.rs`, [cost-of-looking](cost-of-looking.md). **Missed** for a page of devices, which costs a sixth of the whole list, and beside 140,000 orphans ([1310](bugs/bug-1310-orphans-in-memory.md)) |
| What people type or save is read rightly or refused, also as other programs leave it | Met: `test_typed_and_saved.py`, `test_addresses.py`, `test_folders.py`. [A few texts](plain-use-checked.md#what-is-left) are still misread |
| The other known wrong answers, the stolen deputy and the seed of [808](bugs/bug-808-orphans-that-are-still-moving.md) | Met: each has its file |
| The other known stalls | **Missed** for [54](bugs/bug-54-floods-hold-up-honest-facts.md), [145](bugs/bug-145-a-flood-of-names.md), [299](bugs/bug-299-a-meeting-waits-while-orphans-are-listed.md), [440](bugs/bug-440-a-false-account.md), [443](bugs/bug-443-a-search-of-marks-that-never-ends.md), [522](bugs/bug-522-rosters-that-list-a-cut-off-key.md) and [590](bugs/bug-590-a-thief-keeps-the-orphans-unlisted.md), each with its reason in its file, and for [721](bugs/bug-721-the-list-after-a-compaction.md) below |
| The floods' limits hold at any salt | Met: [salts](salts.md) |
| A device without the members' secret says no yes | Met: `witnesses/without_secret.rs`. The rest of [735](bugs/bug-735-a-recorded-knock-tells-listeners-apart.md) is below |
| Peers from before 0.1.0 only swap revocations, and 0.1.0 gets a full meeting | Met: [older-peers](older-peers.md), `frozen/wire/recorded.rs` |
| The code agrees with what the platforms document | Met [by reading](platforms.md). Nothing has run on a phone |
| Each wrong answer has a file and an independent check | Met: [plain-use-checked](plain-use-checked.md) |

## The misses that had no reason yet

| bug | how much it matters | why it stays |
| --- | --- | --- |
| [1030](bugs/bug-1030-removals-that-the-last-release-signed.md) | Only removals from before the upgrade | Flagging them takes the guess from all old lists. With that, `status` took [9.7 to 11.6 s at 3 million facts, against 1 to 42 ms](roster-edits.md#measured), and it bred four bugs |
| [1015](bugs/bug-1015-a-request-without-its-trail.md), [1018](bugs/bug-1018-a-second-sponsor-hides-an-earlier-key.md) | The old secret is erased, so it takes a backup. None of the last 738 stories hid a key, but they have no bystander and no app | A cut request has the bytes of a newcomer's from 0.1.0. So each device would have to publish its trail, and an admin would read the facts of 40,000 signers, not 2,500. Today's search takes [0.37 s](one-secret.md#the-stories); the larger one was not built or timed |
| [569](bugs/bug-569-a-settled-conflict-is-flagged-anew.md) | A false flag, which one unchanged roster clears | **Argued, not measured.** The copy is what the successor's thief would sign. The one fix that was built changed a verdict ([561](bugs/bug-561-the-successors-list-wins-an-old-conflict.md)), and the other needs a rule that believes a revoked key |
| [721](bugs/bug-721-the-list-after-a-compaction.md) | No verdict. At 3 million facts a tenth are subkeys' revocations. A wiped device lists those until it has caught up, and then only the cut-off ones | **Argued.** The role would have to go into the frozen formats of the second copy and the home, and the 63 MB that each device has written would still lack it |
| [735](bugs/bug-735-a-recorded-knock-tells-listeners-apart.md) | Only a device that has no welcome, until it restarts, and only to whoever recorded an answer to it | **Argued, not measured.** A fresh reply key for each knock needs the signer in every meeting, which an agent or a phone's keystore may refuse |
