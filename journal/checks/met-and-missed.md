# What six redesigns were to show, and what they have shown

Each row is one requirement that was set for [the home](../decisions/home.md), [the tools](../decisions/one-secret.md), plain use, [the layout](../decisions/layout.md), honest answers or phones. "Met" names the tests or the entry that show it. They were looked up for this page, and not all run again.
A miss has its reason, and says where that is only argued. An independent check has 16 programs that show faults of 0.1.0. Each was run once on `215e0d4c`, and passed.

## One home for revocations

| requirement | state |
| --- | --- |
| A revocation that was taken outlasts a power cut and any one file | Met: `never_forgotten/kept/`, `home/` and `uncopied.rs`. Bugs [1220](../bugs/bug-1220-seen-while-only-the-log-has-it.md), [1222](../bugs/bug-1222-provisioned-beside-a-full-disk.md), [1340](../bugs/bug-1340-a-failed-fill-of-the-second-copy.md), [1580](../bugs/bug-1580-a-moved-second-copy-and-a-lost-store.md) and [1640](../bugs/bug-1640-held-in-the-log-alone.md) are ended. Bug [1720](../bugs/bug-1720-a-second-copy-left-behind.md) takes two faults and a changed setting |
| A full, failing or repairing device takes them and hands them on | Met: `kept/full_disk.rs`, `home/handing_on.rs`, `test_under_repair.py`. **Missed** where the device does not start ([990](../bugs/bug-990-a-start-needs-a-write.md), [991](../bugs/bug-991-a-bad-sector-beside-the-log.md)), whose small fixes were built and measured. Also **missed** by an import that stops at a repeated revocation ([1760](../bugs/bug-1760-a-repeated-revocation-stops-an-import.md)): for 0.8 s of a repair, or while a disk is too full to check the store |
| One that finds no room is not acknowledged, and its key gets no yes and no meeting | Met: `doubted/`, `home/room.rs`, and `kept/failed_syncs.rs` for [1031](../bugs/bug-1031-a-disk-that-loses-all-but-the-label.md). Past 98,000 unknown keys it is limit D |
| That ends with no operator | Met whenever a peer holds the revocation: `doubted/cures.rs`. **Missed** if none does, after 4,750 from one team on a full disk ([1341](../bugs/bug-1341-a-name-that-nobody-can-fill.md)) |
| A meeting that could not store something is not complete | Met: `test_complete_means_stored.py` |
| A revoked thief's revocations cost others no more than before | Met: [16,249 bytes before and after](../decisions/home.md), `test_cut_off_room.py`, `test_quiet_revocations.py` |
| A restore shows without times of birth | Met: `a_restore_in_place_is_noticed_without_times_of_birth` |
| No refusal for good once there is room and the peers hold what is lacking | Met in [the checker's runs](../results/promise-checks.md), and [1560](../bugs/bug-1560-an-alarm-for-a-stored-revocation.md) is ended. **Missed** after the alarm of [992](../bugs/bug-992-an-alarm-for-a-stored-record.md) and [993](../bugs/bug-993-the-upgrade-widens-a-mark.md), whose small fixes gave a yes for revoked keys |
| A bad sector of the log is repaired from peers | Met: `faults/bad_sectors.rs` |
| The spare, the shelf and the unpaid list are gone | Met. Only the migration reads their files |
| Formats 12 to 14 open whole, under faults, and validity is checked again | Met: `frozen/migration.rs`, `old_stores.rs`, `test_upgrading.py`, `test_invalid_pending.py` |
| Each known bug of this kind is ended or a limit, and [807](../bugs/bug-807-two-seeds-that-stay-open.md) and [809](../bugs/bug-809-two-more-seeds.md) are traced | Met, with the rests of [481](../bugs/bug-481-a-revoked-thief-plants-revocations.md), [496](../bugs/bug-496-a-refusal-without-proof.md) and [785](../bugs/bug-785-an-unpaid-revocation-is-never-passed-on.md) as limits. **Missed** for [371](../bugs/bug-371-an-answer-before-the-remnants.md): the rule that ends it refused about all 24 teams of its test, where none is refused now |
| The old tests are restated, and that is checked | Met: [the list](home-tests.md), [the check](restated-tests-checked.md) |
| 30,000 fresh seeds pass | **Missed.** [16 of the last 100,000 fail](the-last-100000-seeds.md), and none by a wrong yes. Seven are the home's alarm after two disk errors and a power cut ([1800](../bugs/bug-1800-an-alarm-after-two-disk-errors.md)), whose obvious remedy brings back a wrong yes. One loses enrollments after five faults ([1801](../bugs/bug-1801-an-unread-head-hides-a-cut-log.md)) |
| The strict check and the history checker find nothing, with disks that fill | Met by all eleven parts in [the last run](last-check-of-0.2.0.md). **Missed** by the strict fleet with `--phones`, where one meeting left honest facts behind (bug 1770), and by [a twelfth part](partial-handovers.md) that was added later |
| An independent attack, with two faults in a row | Met: [home-check](home-check.md), `test_two_faults.py`. Later fixes had [smaller checks](check-of-the-last-fixes.md) |
| The slowest 1% of `meetings` against 0.1.0 | Met: [1.15 round trips, from 1.21](../decisions/home.md) |

## The tools do not guess

| requirement | state |
| --- | --- |
| One secret in a folder, replaced in one rename; `--yes` gives up no admin's key | Met: `test_moving.py`, `test_joining.py`, `cli/fresh_keys.rs` |
| Nothing is revoked or signed again unasked, and earlier keys are shown | Met: `test_earlier_keys.py`, `test_following.py`, `keys-left.test.js`. **Missed** for admins if a request has no trail ([1015](../bugs/bug-1015-a-request-without-its-trail.md), [1018](../bugs/bug-1018-a-second-sponsor-hides-an-earlier-key.md)), and behind decoys ([292](../bugs/bug-292-a-decoy-hides-the-earlier-key.md)). See below |
| A handover copies all or refuses, and only a person runs a late copy | Met: `test_handover_gaps.py`, `test_accepting_unseen.py` |
| An undone removal or addition is flagged, and can be confirmed | Met: `test_undone_edits.py`, and `test_nothing_unseen.py` for [1016](../bugs/bug-1016-a-false-flag-after-a-swap-by-hand.md). An edit adds [310 bytes](../decisions/roster-edits.md). **Missed** for a removal by 0.1.0 ([1030](../bugs/bug-1030-removals-that-the-last-release-signed.md)), and [569](../bugs/bug-569-a-settled-conflict-is-flagged-anew.md) is a false flag. See below |
| A standing deputy | Met: `test_standing_deputy.py` |
| The rules live once | Met, by reading: `device/workflows/` |
| The side files are gone, and an upgrade loses no secret | Met: `MovedUnderAnEarlierRelease`, `test_upgrading.py` |
| Each known bug of this kind, and of the console, is ended or a limit | Met but for [292](../bugs/bug-292-a-decoy-hides-the-earlier-key.md) and [569](../bugs/bug-569-a-settled-conflict-is-flagged-anew.md), and for removals by 0.1.0. The console's are in `tests/browser/` |
| 500 fresh stories find no revoked key allowed, no hidden key and no unseen edit | [674 ran](../decisions/one-secret.md#the-stories). In one a refused device's revocation stayed behind, which is limit G |
| The README's lines and the field guide run; an independent attack | Met: `cli/field_guide.rs`, [check-of-the-tools](check-of-the-tools.md) |

## Plain use

| requirement | state |
| --- | --- |
| Nothing that a daemon writes to holds up a meeting, and it dies only when told | Met: `test_unread_output.py`, `test_modem.py`, `test_daemon_stays_up.py` |
| Each of many callers' announcements is read | Met: `cli/many_callers.rs` |
| A meeting ends soon after its link, within its memory | Met: [934](../bugs/bug-934-a-meeting-reads-every-dead-key.md) |
| `status`, `metrics` and lists cost what they return | Met: `cli/pages.rs`, [cost-of-looking](../decisions/cost-of-looking.md). **Missed** for a search, which takes [135 to 160 ms](../decisions/an-admins-app.md#speed), and beside 140,000 orphans ([1310](../bugs/bug-1310-orphans-in-memory.md)) |
| What people type or save is read rightly or refused, also as other programs leave it | Met: `test_typed_and_saved.py`, `test_addresses.py`, `test_folders.py`. [A few texts](plain-use-checked.md#what-is-left) are still misread |
| The other known wrong answers, the stolen deputy and the seed of [808](../bugs/bug-808-orphans-that-are-still-moving.md) | Met: each has its file |
| The other known stalls | **Missed** for [54](../bugs/bug-54-floods-hold-up-honest-facts.md), [145](../bugs/bug-145-a-flood-of-names.md), [299](../bugs/bug-299-a-meeting-waits-while-orphans-are-listed.md), [440](../bugs/bug-440-a-false-account.md), [443](../bugs/bug-443-a-search-of-marks-that-never-ends.md), [522](../bugs/bug-522-rosters-that-list-a-cut-off-key.md) and [590](../bugs/bug-590-a-thief-keeps-the-orphans-unlisted.md), each with its reason in its file, and for [721](../bugs/bug-721-the-list-after-a-compaction.md) below |
| The floods' limits hold at any salt | Met: [salts](../decisions/salts.md) |
| A device without the members' secret says no yes | Met: `witnesses/without_secret.rs`. The rest of [735](../bugs/bug-735-a-recorded-knock-tells-listeners-apart.md) is below |
| Peers from before 0.1.0 only swap revocations, and 0.1.0 gets a full meeting | Met: [older-peers](../decisions/older-peers.md), `frozen/wire/recorded.rs` |
| The code agrees with what the platforms document | Met [by reading](../decisions/platforms.md). Nothing has run on a phone |
| Each wrong answer has a file and an independent check | Met: [plain-use-checked](plain-use-checked.md) |

## The layout

| requirement | state |
| --- | --- |
| The modules have one job each, and the store's folders form no circle | Met, by their imports. [Three departures](../decisions/layout.md#what-was-not) from the sketch are argued. `impl Device` is now in 34 files, from 27 |
| Each part of a meeting owns its state | **Missed** for `Exchange` and `Meeting`, though six types were taken out of them. See below |
| Every yes passes one function | Met, by a search: `answer` in `freshness/answers.rs`. Whether a device may itself sign [is decided beside it](layout-tried.md#does-a-yes-bypass-answer) |
| Every cap that bears on an outcome is in `Caps`, and is shrunk | Met for 77 fields: `every_cap_is_shrunk`. **Missed** for [some others](../decisions/small-caps.md#every-cap). See below |
| Tests are filed by promise, and none is lost | Met in three suites, where the move lost no name. **Missed** for `library` and `cli`. Of [60 drawn from their 803 tests](../decisions/layout.md#do-library-and-cli-guard-promises), 35 guard exactly one promise, 5 several and 20 none. 18 of their 131 files are named for an incident (all model-labelled) |
| A newcomer can follow a revocation with one page | Partly. In [a second trial](layout-tried.md#a-second-trial-of-the-shortened-page), a model found the yes at once, but had to guess the files of the command, the signing and the refusal, and one step misled it. The page is mended, and nobody has tried it since |

## Honest users get an answer

| requirement | state |
| --- | --- |
| A killed app goes on answering, and a boot costs teammates or a depot one meeting | Met: `seals/resuming.rs`, `test_killed_app.py`. On iOS a kill costs a meeting too |
| A key that is enrolled after the meeting gets a yes | Met: `witnesses/late_enrollment.rs`, `a_request_can_carry_what_a_fresh_verifier_lacks` |
| A yes says how old its news is, and an age can be demanded | Met: `witnesses/bulletins.rs`, and `test_bulletins.py` of the program and the bindings. **Missed** for one team and one period after [1581](../bugs/bug-1581-a-thief-has-an-honest-team-listed.md) |
| Headquarters sees the fleet, whom a revocation has reached, and builds | Met: `cli/fleet.rs`, `fleet.test.js`, `revocations_cross/reach.rs` |
| Under 0.5% of honest questions are refused once the two have met | Met for Android: [0.04 to 0.05% at once, and up to 0.42% within the hour](../decisions/resuming.md#the-share-of-refusals), on one seed each. iOS has as few at once, but 5 to 10% within the hour |
| No wrong yes is added | **Missed** by [1720](../bugs/bug-1720-a-second-copy-left-behind.md). The strict check has seven scenes for phones, and [the planted bugs are caught](release-checks.md#planted-bugs) |
| An independent attack on all four, also with wrong clocks | Met: [news-checked](news-checked.md) |

## It fits a phone

| requirement | state |
| --- | --- |
| At most 3,000 meetings and 15 MB a day | Met in the check's 216 s: 2,334 and 8 MB. **Missed** over 780 s, with [24 MB](../decisions/radio-budget.md#figures), since a root's rosters do not pack |
| Revocations go to all at once, and a thief cannot drain a battery by that | Met for listed peers: `converging/radio_budget.rs`. **Missed** on Bluetooth ([1541](../bugs/bug-1541-beacons-pass-the-quota.md)), and past 43 a day in a region ([1542](../bugs/bug-1542-an-honest-region-uses-up-its-quota.md)), where a larger quota gave a thief 3,632 dials |
| A metered link has a daily cap, and a low battery is heeded | `test_metered_link.py`. **Missed** by up to 1.8 times during a backlog ([1543](../bugs/bug-1543-a-backlog-on-a-metered-link.md)) |
| A new device answers for its team after a meeting or two | [Met](../decisions/early-answers.md#measured). **Missed** for the busiest team's subkeys, which take more than four |
| A partial device answers as a whole one, or refuses | Met but for limit H ([1320](../bugs/bug-1320-revoked-in-a-scope-that-is-not-kept.md)): `partial_devices.rs`, `test_partial_devices.py`. Bugs [1503](../bugs/bug-1503-stranded-by-a-move.md), [1504](../bugs/bug-1504-own-scope-not-kept.md) and [1561](../bugs/bug-1561-not-kept-for-a-kept-team.md) are ended. [1721](../bugs/bug-1721-a-notice-outside-the-kept-scopes.md) holds back a notice but no revocation, and [1761](../bugs/bug-1761-revoked-during-a-meeting.md) was one refusal in 5,898 answers. [1850](../bugs/bug-1850-a-revoked-member-stops-denials.md) is a lasting refusal with a false reason |
| 80 MB for a region and 30 for a team; an idle meeting costs the same | Met: [74.6 and 25.4 MB](../decisions/partial-devices.md#measured). **Missed** by the busiest team (40.8 MB), under a flood ([1508](../bugs/bug-1508-a-thiefs-share-of-a-phone.md)), and by 50 bytes and half a round trip when it dials |
| An app can do an admin's day, and move to a faster link | Met: `test_an_admins_day.py`, `test_links.py` |
| The Android library is linked with 16 KB alignment | Met [with a stand-in for the NDK](../decisions/android-library.md). Nothing has run on a phone |
| The simulator, the history checker and the lab have new and partial devices, under every fault | Met by the history checker, thinly: [six handovers completed](partial-handovers.md), each with a partial device, and one under all four other faults. No answer was wrong, but one of the two runs **failed**, by bugs [1850](../bugs/bug-1850-a-revoked-member-stops-denials.md) and [1851](../bugs/bug-1851-an-export-with-a-declined-revocation.md). **Missed** by the lab for a full disk: the home's room measures 21 MB, so 5.6 GB on a machine of 267. Also **missed** by the lab for a handover, and by the simulator for a peer of 0.1.0: [both are only argued](partial-handovers.md#what-is-still-lacking) |
| 20,000 fresh seeds with partial devices pass | **Missed.** [Four of the last 20,000 fail](the-last-100000-seeds.md), by bugs [1802](../bugs/bug-1802-a-members-subkey-enrollment-stays-behind.md) and [1804](../bugs/bug-1804-the-first-refusal-names-the-wrong-cure.md) |
| With only drivers and depots whole, revocations spread as fast and no backlog grows | Met [in the model](../results/fleet/README.md), which assumes that partial devices carry them all |
| An independent attack before the code lands | **Missed:** [it came within the hour after](partial-check.md), and found eight bugs, which are fixed |

## The misses that had only an argument

These were measured at `215e0d4c`, but for the first and for bug 1544. Each bug's file has the details.

| miss | what it costs | what the remedy costs |
| --- | --- | --- |
| [1030](../bugs/bug-1030-removals-that-the-last-release-signed.md) | Only removals from before the upgrade | With the guess from all old lists, `status` took [9.7 to 11.6 s, against 1 to 42 ms](../decisions/roster-edits.md#measured) |
| [1015](../bugs/bug-1015-a-request-without-its-trail.md), [1018](../bugs/bug-1018-a-second-sponsor-hides-an-earlier-key.md) | None of the last 738 stories hid a key, but they have no bystander and no app | A root's `status` would read up to 1,351 MB, not 2 to 45 |
| [292](../bugs/bug-292-a-decoy-hides-the-earlier-key.md) | It took four thieves or 300 puppets, and all 80 such searches said that they were incomplete | Not measured |
| [569](../bugs/bug-569-a-settled-conflict-is-flagged-anew.md) | 8 false flags for 8 such teams, and none of 72 answers changed. One roster clears each | Argued: a rule that believes a revoked key |
| [721](../bugs/bug-721-the-list-after-a-compaction.md) | Over 200,000 needless rows after a wipe, and none once it has caught up | Argued: a change of two frozen formats |
| [735](../bugs/bug-735-a-recorded-knock-tells-listeners-apart.md) | A replay picked out its addressee among 16, until that had met one holder of the secret | Argued: the signer in every meeting |
| [1541](../bugs/bug-1541-beacons-pass-the-quota.md) | 8,811 meetings a day | With a budget it is 1,925, but 1 of 30 passing carriers hands its revocation over, not all |
| [1543](../bugs/bug-1543-a-backlog-on-a-metered-link.md) | Up to 1.75 times the counted bytes | Smaller tries still move up to 1.79 times. They should end the longer wait, for 11 to 28% more bytes a fact, **so that half stays only for lack of time** |
| [1544](../bugs/bug-1544-slow-starts-while-the-home-stands-in.md) | 5 s a start, after two faults | Argued: a change of the home's format |
| [1581](../bugs/bug-1581-a-thief-has-an-honest-team-listed.md) | 3 of 6 demands for an age were refused, for one period. None if a root signs bulletins | Argued: a rule and its judge change together |
| [1720](../bugs/bug-1720-a-second-copy-left-behind.md) | A wrong yes in 5 of 36 staged cases, each with a changed setting and two faults between two starts | Argued: a new path into the store. **It stays for lack of time** |
| `Exchange` and `Meeting` | They have 21 and 27 fields, from 32 and 30. Each has its methods in three files, of 695 and 865 lines in all | 19 and 16 of those fields are used in more than one of the files, 111 and 86 times outside the type's own. So a type for each file would leave most shared. No other split was tried |
| Caps outside `Caps` | A trial shrank 17 of them to between 1 and 32: a refused peer's revocations, orphans' inquiries and pages, dead keys, accounts and datagrams. That changed the course of 15 of 40 seeds. None of 500 failed the contract's judge, and none of 200 more failed either judge (from 1840000000) | Argued: most are limits of the wire too, and need a second figure. So the trial gave all devices the same values |
