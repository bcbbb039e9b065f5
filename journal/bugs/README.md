# Bugs

Each file says how the bug showed, what caused it, how it was fixed, which test shows it and what that cost. Where one is partly fixed, its file says what is left, and so do [the known issues](../../README.md#known-issues).
**Forced** means that the file argues why no fix is possible. **Not tried** means that none was built, though the file may weigh some.
Some numbers were never given out. [Some admitted limits](../checks/limits-that-are-no-bugs.md) turned out to be no bugs.

## Limits that have no test

These are left of fixed bugs, or lie beside open ones. No marked test shows them. The list has those that we know to matter most, and the files have smaller ones.

| bug | what is left |
| --- | --- |
| | **Work can be lost or undone** |
| [8](bug-08-planted-records.md) | In a log of an earlier format, a planned bit flip may hide records behind a thief's signed ones |
| | **Other limits** |
| [12102](bug-12102-an-older-snapshot-ends-honest-logins.md) | An honest login ends if a provisioned store is compacted or repaired before its first meeting |
| [735](bug-735-a-recorded-knock-tells-listeners-apart.md) | A recorded answer to a knock shows whether a device is the one that it was for |

## Bugs that have no file

| bug | what happened | state |
| --- | --- | --- |
| [1070](../decisions/salts.md#keys-shared-between-two-floods-bug-1070) | At some salts, keys shared by two floods cost more reads than allowed | fixed |
| [1311](../decisions/bulk-path.md#what-each-change-gained) | An import of a bundle with parts of 1 MiB peaks at 76 MiB | open |
| [1507](../checks/partial-check.md#the-history-checker) | Any full subtree stops a partial device's denials for all teams | fixed |

## Every other bug

The third line of each file is its status. `scripts/list-known-issues` writes this table and the lists of known issues from those lines.

<!-- scripts/list-known-issues writes from here -->

| bug | what happened | state |
| --- | --- | --- |
| [1](bug-01-every-revocation-is-kept-twice.md) | One fault brought a revoked key back | fixed up to the spare's bounds (bug 2) |
| [2](bug-02-declined-revocations-wait-in-the-spare.md) | A declined revocation was forgotten at a restart | limit D |
| [3](bug-03-tight-disks-and-crowds.md) | A tight disk passed over a revocation, and a crowd got a thief a meeting | open (wrong yes) |
| [4](bug-04-collateral-damage.md) | Damage to one enrollment destroyed facts whose own bytes were sound | fixed |
| [5](bug-05-one-copy-after-a-repair.md) | A repair left an enrollment with one copy | fixed |
| [6](bug-06-one-flipped-bit.md) | One flipped bit destroyed the only copy of a fact | fixed |
| [7](bug-07-revocations-during-a-repair.md) | Revocations that came during a repair were forgotten | fixed up to a bound: 224 revocations a call, and those of bugs 660 and 771 |
| [8](bug-08-planted-records.md) | A thief's fact passed for records of the log | fixed |
| [9](bug-09-a-notice-that-waits.md) | A notice that waits for its chain revoked nothing | fixed |
| [10](bug-10-own-chain-on-a-full-disk.md) | A device on a nearly full disk lacked its own chain | fixed |
| [11](bug-11-forked-processes.md) | A forked process went on using the device | fixed |
| [12](bug-12-the-copy-beside-a-failing-job.md) | A failing merge kept the second copy from being mended | fixed |
| [13](bug-13-revocations-left-behind.md) | A revocation stayed behind if its key had no live enrollment | open (wrong yes) |
| [14](bug-14-late-enrollments.md) | A yes on the word of a witness that held the revocation | fixed |
| [15](bug-15-full-subtrees.md) | In a full subtree a revocation never crossed | fixed |
| [16](bug-16-no-room.md) | A flood and two rosters of version 7 split the verdicts | open (wrong answer) |
| [17](bug-17-coming-back.md) | A restored, wiped or new device took the thief's word | limit B |
| [18](bug-18-restoring-a-backup.md) | Restoring a backup deleted the second copy | fixed |
| [19](bug-19-a-cut-off-device-says-yes.md) | A device that knew itself to be cut off went on saying yes | fixed |
| [20](bug-20-a-cut-off-carrier.md) | A cut-off carrier handed over only some of its revocations | limit G |
| [21](bug-21-a-thiefs-snapshot.md) | `provision` took a revoked thief's snapshot | fixed |
| [22](bug-22-a-question-races-with-catching-up.md) | A question that raced with catching up got a yes | fixed |
| [23](bug-23-revoked-before-enrolled.md) | A revocation that came before its key's enrollment was not passed on | fixed |
| [24](bug-24-a-no-that-is-true.md) | A no passed for a yes, in Python and in the shell | fixed |
| [25](bug-25-conflicts-hidden-from-the-status.md) | One scope's conflicts hid another's from the status | limit F |
| [26](bug-26-agreeing-on-more.md) | Agreeing on more made a device refuse | fixed |
| [27](bug-27-roster-edit-undoes-a-removal.md) | A roster edit undid a confirmed removal | fixed |
| [28](bug-28-a-revoked-tablet-holds-a-trusted-key.md) | A revoked tablet still held a trusted key | ended by [one secret](../decisions/one-secret.md) |
| [29](bug-29-a-rescue-changes-the-team.md) | A rescue put a dropped member back, and dropped others | fixed |
| [30](bug-30-a-rescue-widens-an-admins-scope.md) | A rescue made a team's admin an admin of everything | fixed |
| [31](bug-31-a-removal-made-while-apart.md) | A removal made while two admins were apart was undone, with no flag | open (old data) |
| [32](bug-32-a-successor-signs-unseen.md) | A leaver's thief had the successor sign what it never saw | fixed |
| [33](bug-33-a-handover-copies-a-subkey.md) | A handover copied a subkey's enrollment | fixed |
| [34](bug-34-two-handovers-in-a-row.md) | After two handovers in a row, a device stopped following | fixed |
| [35](bug-35-enroll-asks-nothing-for-a-known-key.md) | `enroll` asked nothing for a key that was enrolled | fixed |
| [36](bug-36-old-key-of-a-rescued-tablet.md) | The console offered a rescued tablet's old key for the tablet | fixed |
| [37](bug-37-who-asks-a-guardian.md) | A guardian was not told that the asker is revoked | fixed |
| [38](bug-38-forged-cosignatures.md) | A forged cosignature was shown as a guardian's | fixed |
| [39](bug-39-a-consent-after-the-owner-was-asked.md) | A consent was signed on checks that had gone out of date | fixed |
| [40](bug-40-a-team-runs-out-of-versions.md) | A thief left a team with no version to sign | fixed |
| [41](bug-41-a-link-among-the-welcomes.md) | A link among the welcomes destroyed the admin's key | fixed |
| [42](bug-42-two-commands-at-once.md) | Two commands at once lost a key, or nicknames | fixed |
| [43](bug-43-join-on-a-wiped-root.md) | `join` wrote over a wiped root's credentials | fixed |
| [44](bug-44-false-previews.md) | Previews were false | fixed |
| [45](bug-45-a-snapshot-that-nobody-vouches-for.md) | A snapshot that nobody vouched for left a fleet stale for good | fixed |
| [46](bug-46-unknown-arguments.md) | Unknown arguments were ignored | fixed |
| [47](bug-47-a-stranger-ends-discovery.md) | A stranger ended the finding of peers | fixed |
| [48](bug-48-a-stranger-takes-memory.md) | A stranger on the Wi-Fi took memory without bound | fixed |
| [49](bug-49-a-task-dies-unnoticed.md) | A task of the daemon died unnoticed | fixed |
| [50](bug-50-honest-devices-hang-up.md) | A stolen admin makes honest devices hang up on each other | fixed |
| [51](bug-51-one-huge-fact.md) | One huge fact stalls its team on a slow link | fixed |
| [52](bug-52-jammed-sketches.md) | Two ground ids keep a roster out | fixed |
| [53](bug-53-an-honest-backlog.md) | An honest backlog never crosses the poor link | fixed |
| [54](bug-54-floods-hold-up-honest-facts.md) | Floods hold up honest facts and revocations | open (stall) |
| [55](bug-55-a-repair-starts-over.md) | A repair starts over at each start | open (stop) |
| [56](bug-56-a-merge-that-does-not-fit.md) | A merge that does not fit blocks all smaller ones | fixed |
| [57](bug-57-a-region-in-one-commit.md) | A whole region comes back in one commit | fixed |
| [58](bug-58-many-snapshots.md) | The 500th snapshot failed | fixed |
| [59](bug-59-a-strangers-picture.md) | A stranger's small picture crashed a command, or held it | open (stop) |
| [60](bug-60-a-restart-ends-the-daemon.md) | A command during a restart ended the daemon, and so did SIGHUP | fixed |
| [61](bug-61-strangers-hang-the-examples.md) | A stranger hung the example transports | fixed |
| [62](bug-62-a-killed-found-or-join.md) | A killed `found` or `join` left a broken folder | fixed |
| [62](bug-62-an-interrupted-import-provision-or-export.md) | An interrupted `import`, `provision` or `export` | fixed |
| [63](bug-63-news-before-the-modem.md) | Revocations from before a modem was plugged in waited for hundreds of turns | fixed |
| [64](bug-64-bluez-restarts.md) | After a quick restart of BlueZ, the service was not registered again | fixed |
| [65](bug-65-false-reasons.md) | False reasons | fixed |
| [66](bug-66-clock-terminal-and-tls.md) | A clock set back, a file's name, and a held handshake | fixed |
| [67](bug-67-flaky-allowance-event.md) | A test raced the event stream | fixed |
| [68](bug-68-five-doubtful-checks.md) | Five checks were wrong or in doubt | fixed |
| [69](bug-69-what-was-ever-held.md) | The judges look only at what a device holds now (partly) | limit C |
| [70](bug-70-false-statements.md) | False statements in the documents | fixed, as far as bug 1 is |
| [71](bug-71-a-handover-waits-for-the-wrong-key.md) | A handover's status waited for something that would never come | fixed |
| [72](bug-72-a-team-that-has-had-many-admins.md) | A team that has had many admins was silenced from outside | open (stall) |
| [73](bug-73-a-stall-while-a-link-opens.md) | The simulator missed a stall while a link opened | fixed |
| [74](bug-74-an-answer-lapses-as-unconfirmed.md) | An answer lapses as unconfirmed | fixed |
| [75](bug-75-events-that-seem-skipped.md) | The history checker said that events were skipped | fixed |
| [76](bug-76-judges-and-pending-notices.md) | The history checker's judges did not count a notice that waits | fixed |
| [78](bug-78-a-cut-meeting.md) | An older agreement gives a yes after a meeting that was cut | limit A |
| [81](bug-81-signed-before-the-new-chain-came.md) | What a device had signed was lost if the leaver's revocation came before it followed | open (loss) |
| [82](bug-82-made-up-chains-stop-a-handover.md) | A leaver's thief kept devices from following a handover | open (stall) |
| [83](bug-83-denied-before-the-copies-come.md) | A handed-over key is denied until its copy comes | open (wrong answer) |
| [85](bug-85-an-old-head-hid-a-loss.md) | An old head hid damage to the log | limit C |
| [86](bug-86-an-old-cursor.md) | A cursor from before a wipe, a restore or a repair was taken for good | no bug: the strength of a checksum, which the manual states |
| [87](bug-87-damage-that-is-never-read.md) | Damage that was never read stayed unseen | fixed |
| [88](bug-88-damage-was-forgotten.md) | A restart forgot damage that had been found | fixed |
| [89](bug-89-the-last-positions.md) | The log could run past its last position | fixed |
| [90](bug-90-a-bad-sector.md) | One unreadable sector stopped a device until a person acted | fixed |
| [91](bug-91-a-fact-stayed-pending.md) | One failed read could leave a valid fact pending for good | fixed |
| [95](bug-95-a-crowd-is-refused-until-a-restart.md) | After a crowd of declined revocations, refusals lasted until a restart | fixed |
| [98](bug-98-a-subtree-that-was-never-handed-back.md) | A wiped device vouched for a subtree that it never got back | fixed |
| [99](bug-99-a-doubted-root-becomes-its-own.md) | A device stopped doubting a root once it was left with a chain under that root | fixed |
| [100](bug-100-caught-up-before-the-orphans.md) | A device caught up before the orphans had crossed | fixed |
| [101](bug-101-a-declined-orphan.md) | An orphan that a full disk declined was forgotten | fixed |
| [102](bug-102-a-notice-that-cuts-off-itself.md) | A notice that cut off only itself was not forgiven within its commit | fixed |
| [103](bug-103-one-word-counts-twice.md) | One thief's word still counts twice | fixed |
| [104](bug-104-four-fresh-seeds.md) | Four fresh seeds fail | fixed |
| [105](bug-105-a-thief-uses-up-the-samples.md) | One thief used up what a meeting sends into all full subtrees | fixed |
| [106](bug-106-the-list-of-unpaid-revocations.md) | A revocation that waited for its key was lost with one file, or pushed out by its thief | fixed |
| [107](bug-107-two-hubs-confirm-each-other.md) | The recorder provisioned a device that a meeting could have confirmed | fixed |
| [108](bug-108-a-kill-within-a-check.md) | The simulator's healing did not start a device that had died unseen | fixed |
| [110](bug-110-one-fault-of-the-spare.md) | One fault of the spare brought revoked keys back | fixed |
| [111](bug-111-one-word-for-two-things.md) | Declaring a moved folder current brought revoked keys back | fixed |
| [112](bug-112-charged-to-the-thief.md) | A thief had a carrier's revocation charged to a share that it had used up | fixed |
| [113](bug-113-no-catching-up-beside-bare-keys.md) | A thief's bare keys keep peers from catching up | fixed |
| [114](bug-114-an-idle-daemon-scrubs-late.md) | An idle daemon read nothing in its first hour | fixed |
| [115](bug-115-a-provision-loses-a-revocation.md) | `provision` lost the revocation of a device's old key | fixed |
| [116](bug-116-the-wrong-earlier-keys.md) | `revoke` missed an earlier key, or ended an admin's | fixed |
| [117](bug-117-the-key-of-an-earlier-request.md) | A stolen tablet kept the key of an earlier request | fixed |
| [118](bug-118-a-late-copy-undoes-a-removal.md) | A late copy put back a member whom the leaver had dropped | fixed |
| [119](bug-119-a-question-for-another-connection.md) | A TLS handshake was asked about another's key | fixed |
| [130](bug-130-provision-keeps-one-copy.md) | The revocations that `provision` brought had one copy | fixed |
| [131](bug-131-provision-drops-a-held-revocation.md) | `provision` or a wipe threw away the revocation of a moved device's old key | fixed |
| [132](bug-132-joining-twice.md) | A new tablet that joined twice counted as wiped | fixed |
| [133](bug-133-a-relative-folder.md) | An app that changed its working directory wrote into the wrong folder | fixed |
| [134](bug-134-clients-take-every-descriptor.md) | A thousand idle clients of the API shut out every carrier | fixed |
| [135](bug-135-a-start-silences-the-radio.md) | Revocations from before a start waited hours for the radio | fixed |
| [136](bug-136-a-failed-first-start.md) | A new tablet whose first start failed counted as wiped | fixed |
| [137](bug-137-a-cut-off-asker-is-unknown.md) | After a compaction, a guardian was not told that the asker is cut off | fixed |
| [138](bug-138-an-empty-store-is-declared-current.md) | `declare-current` made a witness of a store that had just been wiped | fixed |
| [139](bug-139-the-scrub-spins.md) | A failing job kept the store from being read for damage, and the daemon spun | fixed |
| [145](bug-145-a-flood-of-names.md) | A revoked thief's orphans kept devices from catching up | open (stall) |
| [146](bug-146-a-large-dead-subtree.md) | Below a fallen coordinator, some honest revocations never crossed | fixed. |
| [147](bug-147-last-words-behind-a-flood.md) | A thief's orphans pushed a subkey's revocation out of a refused carrier's names | fixed |
| [148](bug-148-a-room-that-a-thief-could-empty.md) | A stolen tablet could fill a disk with orphans | fixed |
| [150](bug-150-a-code-without-the-earlier-key.md) | The console's QR code left out a stolen tablet's earlier key | fixed |
| [151](bug-151-the-console-and-an-admins-new-key.md) | The console revoked an admin's old key with no word of her new one | fixed |
| [152](bug-152-a-held-revocation-with-one-copy.md) | The revocation of a moved device's old key was left with one copy | fixed |
| [153](bug-153-a-mark-for-one-revocation.md) | Failed syncs and a restart left a mark for one revocation | fixed |
| [154](bug-154-wiped-after-a-join.md) | A device that was wiped just after a `join` passed for new | fixed |
| [155](bug-155-revoked-through-the-sponsors-api.md) | A revocation through the sponsor's own API left the earlier key | fixed |
| [156](bug-156-a-crafted-request.md) | A crafted request made its sponsor sign without limit, or kept earlier keys alive | fixed |
| [157](bug-157-an-unknown-asker-and-an-unknown-ward.md) | A guardian who knew neither the asker nor the ward was told nothing | fixed |
| [160](bug-160-a-reply-of-two-moments.md) | The strict check asked for one moment for a roster and its conflicts | fixed |
| [161](bug-161-a-via-that-came-back-unseen.md) | The judge missed notices that waited between a repair and the next listing | fixed |
| [162](bug-162-a-witness-falls-after-the-status.md) | The judge held a status against a refusal that a revocation had caused since | fixed |
| [163](bug-163-cut-among-the-orphans.md) | The judge took a meeting that was cut among the orphans for one that had left a span open | fixed |
| [165](bug-165-half-a-release-was-passed-on.md) | Half of a release was passed on as all | fixed |
| [166](bug-166-a-lost-marker.md) | One lost file left acknowledged facts pending for good | fixed |
| [167](bug-167-named-keys-were-forgotten.md) | The keys that the mark named were forgotten in the next run | fixed |
| [168](bug-168-a-twin-that-stayed-behind.md) | A failed write to the spare's twin was not tried again | fixed |
| [170](bug-170-a-signer-that-only-repeats.md) | A snapshot does not say whose word its signer repeats | fixed |
| [171](bug-171-a-snapshot-makes-a-root-its-own.md) | A snapshot made its signer's root the device's own | fixed |
| [172](bug-172-a-bundle-after-a-meeting.md) | A bundle began no wait if the device had met its signer | fixed |
| [173](bug-173-a-second-copy-from-a-snapshot.md) | A second copy that was filled from a thief's snapshot counted as whole | fixed |
| [175](bug-175-a-snapshot-enrolls-a-key-that-waits.md) | A snapshot enrolled a key whose revocation waited, and the device said yes | fixed |
| [176](bug-176-one-team-for-each-admin.md) | Of an admin that signs for several teams, only one team's rosters were sent unasked | fixed |
| [177](bug-177-unasked-rosters-hold-up-orphans.md) | A thief's rosters, sent unasked, held up the orphans in every meeting | fixed |
| [178](bug-178-an-orphan-made-midway.md) | A revocation that became an orphan while it crossed was left behind by a complete meeting | fixed |
| [179](bug-179-a-subkeys-chain-as-its-own.md) | A device took a subkey's chain for its own | fixed |
| [180](bug-180-the-awaited-list-was-one-file.md) | One flipped bit let a device answer from a roster that it knew to be old | fixed |
| [181](bug-181-a-backup-from-before-the-upgrade.md) | A backup from before the upgrade takes the word of its own stolen admin | fixed |
| [182](bug-182-a-compacted-key-counts-as-new.md) | After a compaction, `enroll` takes a cut-off key for a new one | fixed |
| [183](bug-183-enrolled-while-revoked.md) | `enroll` reported success though its signer was revoked meanwhile | fixed |
| [184](bug-184-a-failed-compaction-lost-the-past.md) | A compaction on a failing disk cost the store its caught-up state | fixed |
| [185](bug-185-a-radio-timer-stopped-for-good.md) | The radio never sent the revocation of a key that came back under another sponsor | fixed |
| [186](bug-186-a-root-was-not-entitled.md) | A root was told that it may not revoke a key | fixed |
| [187](bug-187-a-raise-after-the-takeover.md) | `handover status` said that revoking costs nothing, though a raised allowance would fall | fixed |
| [188](bug-188-lost-credentials.md) | A device that had lost `credentials` was told to join or found | fixed |
| [189](bug-189-a-daemon-of-another-release.md) | A daemon of the earlier release was said not to have finished its answer | fixed |
| [190](bug-190-a-search-that-never-lets-go.md) | After one short meeting, two devices fell behind for good | fixed |
| [195](bug-195-a-thief-crowds-out-its-own-key.md) | A thief pushed its own key out of what a fresh key repeats | fixed |
| [196](bug-196-a-wipe-forgets-whose-word-it-was.md) | A wipe forgets whose word a fresh key repeats | fixed |
| [200](bug-200-one-unreadable-request.md) | One unreadable request kept other devices' earlier keys alive | fixed |
| [201](bug-201-a-removed-working-directory.md) | A daemon lost its store when the folder that it was started in was removed | fixed |
| [202](bug-202-a-flood-from-before-a-start.md) | After a start, a thief's flood goes on the radio before honest revocations | fixed |
| [203](bug-203-a-handshake-over-quic.md) | A handshake over QUIC takes the place of another connection's question | fixed |
| [205](bug-205-a-failed-release-without-its-marker.md) | A release that failed without its marker held up no answer | fixed |
| [206](bug-206-an-outdated-marker.md) | The marker of an earlier release leaves acknowledged facts pending | fixed |
| [207](bug-207-a-thief-uses-up-the-search.md) | A thief can use up the search for remnants | fixed |
| [208](bug-208-a-twin-hides-damage.md) | A twin that is behind hides damage to the spare | fixed |
| [209](bug-209-a-bad-sector-of-the-spare.md) | A sector of the spare that cannot be read stops all answers | fixed |
| [210](bug-210-a-cut-meeting-denies-an-unknown-key.md) | A meeting that is cut among the orphans lets a device deny an unknown key | fixed |
| [211](bug-211-caught-up-during-the-second-round.md) | A device catches up while a second round of orphans is still crossing | fixed |
| [212](bug-212-a-new-devices-witness-falls.md) | The judge let no new device catch up in a meeting that ended with its witness's revocation | fixed |
| [215](bug-215-a-second-word-was-replaced.md) | A later meeting with the same witness took its second word away | fixed |
| [216](bug-216-partial-before-the-orphans.md) | A meeting is called partial before any orphan has crossed | fixed |
| [217](bug-217-cut-between-two-rounds.md) | A link that goes between two rounds of orphans leaves a meeting complete | fixed |
| [220](bug-220-a-refusal-for-a-fact-that-was-not-declined.md) | A device refuses as `fact_awaited` where the simulator knows of no declined fact | fixed |
| [221](bug-221-a-thief-drops-out-further-on.md) | A thief's key dropped out of what is repeated, some fresh keys further on | fixed |
| [222](bug-222-a-meeting-that-could-not-be-recorded.md) | A meeting that could not be recorded gave no cause | fixed |
| [223](bug-223-a-backup-from-just-after-join.md) | A backup from just after `join` passed for a new device | fixed |
| [224](bug-224-a-snapshot-of-the-same-machine.md) | A snapshot of the same machine began no wait for a second word | fixed |
| [240](bug-240-a-new-share-at-each-restart.md) | Each restart gave a thief a new share of the spare | fixed |
| [250](bug-250-old-records-without-a-manifest.md) | Without a manifest, a flipped bit cost a record of an earlier format | fixed |
| [260](bug-260-a-thief-evicts-the-cut-searches.md) | A thief with 64 keys pushed out every search that had been cut | fixed |
| [261](bug-261-a-queue-beyond-the-budget.md) | One meeting's queue could exceed the memory of all meetings | fixed |
| [270](bug-270-an-import-during-a-repair.md) | `import` during a repair dropped the revocation | fixed |
| [271](bug-271-an-honest-bundle-is-called-junk.md) | `import` refused an honest bundle, with a false reason | fixed |
| [272](bug-272-a-thief-fills-the-qr-code.md) | Seven revocations by a thief filled the QR code | fixed |
| [273](bug-273-bundles-leave-out-orphans.md) | Bundles left out the revocation of a key that is cut off | fixed |
| [274](bug-274-old-revocations-push-a-crate-off-the-radio.md) | After 256 old revocations, the radio never sent most of a crate's | fixed |
| [275](bug-275-finish-drops-what-has-arrived.md) | The bindings' `finish` dropped revocations that had arrived | fixed |
| [276](bug-276-a-refused-neighbour-is-not-dialed.md) | A neighbour that had been refused was not dialed once it was enrolled | fixed |
| [277](bug-277-a-conflict-with-an-unread-roster.md) | The judge called a true conflict made up, since nobody had read one of its rosters | fixed |
| [278](bug-278-damage-passes-for-a-wrong-cursor.md) | Damage in the record at a cursor passed for a wrong cursor | fixed |
| [279](bug-279-one-bit-and-the-past-is-lost.md) | One flipped bit could still make a device catch up again | fixed |
| [280](bug-280-an-old-key-outlives-a-fallen-new-one.md) | An old key was kept if the present one was not trusted | fixed |
| [281](bug-281-a-restore-destroys-a-key.md) | The guide's restore destroyed a key made since the backup | fixed |
| [282](bug-282-a-slow-disk-holds-up-a-handover.md) | One slow sync held up a handover twenty times as long | fixed |
| [283](bug-283-a-paper-leaves-an-earlier-key.md) | A paper or a datagram left a device's earlier key trusted, unseen | fixed |
| [284](bug-284-confirmed-by-its-thief-before-the-upgrade.md) | A device that its thief confirmed under the earlier release stayed confirmed | open (old data) |
| [285](bug-285-meet-again-with-a-failing-disk.md) | A meeting that the device's own disk had cut was only to be tried again | fixed |
| [290](bug-290-a-revoked-sponsors-word-is-not-read.md) | Once the sponsor was revoked, a device's earlier key was not even named | fixed |
| [291](bug-291-an-admins-earlier-key-is-revoked.md) | `revoke` ended an earlier key that its sponsor knew as an admin's | fixed |
| [292](bug-292-a-decoy-hides-the-earlier-key.md) | A thief's decoy hid a device's earlier key | fixed, but for [bug 12802](bug-12802-decoys-that-arrive-first.md). |
| [293](bug-293-the-qr-code-has-only-the-earlier-key.md) | The QR code had a stolen tablet's earlier key, and not its present one | fixed |
| [294](bug-294-a-thiefs-orphans-stop-an-import.md) | A revoked thief's orphans stop the import of an honest bundle | open (stall) |
| [295](bug-295-a-provision-forgets-the-dropped-keys.md) | After a compaction and a provision, `enroll` took a cut-off key for a new one | fixed |
| [296](bug-296-a-second-word-after-the-own-chain-falls.md) | The simulator faulted a due refusal, after a device's own chain had fallen | fixed |
| [297](bug-297-an-answer-lapses-beside-a-full-peer.md) | An answer lapses when the peer's disk is full | fixed |
| [298](bug-298-many-reads-to-name-orphans.md) | A meeting makes more reads than its bytes pay for | fixed |
| [299](bug-299-a-meeting-waits-while-orphans-are-listed.md) | After a flood, a short meeting waits while the orphans are listed | open (stall) |
| [300](bug-300-a-removed-second-folder.md) | The second copy's folder was not made again | fixed |
| [301](bug-301-a-new-spare-got-only-the-changes.md) | A spare that was deleted got only the later changes | fixed |
| [302](bug-302-two-crashes-mark-the-network.md) | Two crashes in a row marked the whole network | fixed |
| [303](bug-303-a-large-mark-ends-all-witnessing.md) | A mark over many enrollments ended all witnessing | fixed |
| [304](bug-304-a-failing-file-kept-its-twin-empty.md) | A failing file of the spare kept its twin from being written | fixed |
| [310](bug-310-a-slow-disk-ends-a-carriers-call.md) | A slow disk ended a cut-off carrier's call | fixed |
| [311](bug-311-overtaken-revocations-end-a-carriers-call.md) | A thief's revocations ended a cut-off carrier's call | fixed |
| [312](bug-312-paid-orphans-go-first.md) | A revoked thief's orphans went ahead of honest ones | fixed |
| [314](bug-314-a-cut-off-carriers-teammate.md) | A cut-off carrier does not hand over the revocation of a teammate | fixed, within its fallen subtree's room |
| [320](bug-320-remnants-over-an-allowance.md) | An allowance kept acknowledged facts from being rebuilt | fixed |
| [321](bug-321-a-late-conversion-drops-remnants.md) | A late conversion dropped the records that waited for lost enrollments | fixed |
| [330](bug-330-a-carrier-strips-a-snapshots-orphans.md) | Whoever carried a snapshot could take its orphans out | open (old data) |
| [331](bug-331-a-wrong-clock-and-the-times-of-a-copy.md) | A wrong clock hid a copy, and made an original look like one | fixed |
| [350](bug-350-some-of-the-sample-fitted.md) | One revoked key that fitted hid all that a peer held back | fixed |
| [351](bug-351-the-roster-of-an-awaited-key.md) | The roster of an admin whose revocation had no place let keys in | fixed |
| [352](bug-352-a-position-in-another-log.md) | A position in one log was taken for one in another | fixed |
| [353](bug-353-a-wait-ended-with-an-earlier-one.md) | The wait below a tablet ended with an earlier one below its admin | fixed |
| [354](bug-354-a-thief-repeats-honest-revocations.md) | A stolen tablet made the new keys of another team wait | fixed |
| [355](bug-355-a-deputy-makes-its-admins-keys-wait.md) | A stolen deputy makes its admin's new keys wait | fixed |
| [360](bug-360-the-voucher-of-a-request-is-erased.md) | A device erased the key that vouched for its open request | fixed |
| [361](bug-361-a-revoked-request-ends-a-trusted-key.md) | The revocation of a key that was never enrolled ended the trusted one | fixed |
| [362](bug-362-a-restored-key-ends-a-later-one.md) | A key from a backup ended a later one | fixed |
| [363](bug-363-one-bundles-orphans-stop-the-next.md) | One bundle's orphans stopped the import of the next | fixed |
| [364](bug-364-a-full-disk-is-blamed-on-the-paper.md) | A full disk was blamed on the paper | fixed |
| [365](bug-365-a-failed-write-at-the-end-of-a-repair.md) | One failed write at the end of a repair made a device catch up again | fixed |
| [366](bug-366-an-app-cannot-compact.md) | An app was told to compact, and could not | fixed |
| [370](bug-370-a-bad-sector-stops-every-answer.md) | A bad sector under a fact that was once pending stopped every answer | fixed |
| [371](bug-371-an-answer-before-the-remnants.md) | An answer came from an older roster before the remnants were back | fixed. |
| [372](bug-372-a-compaction-drops-remnants.md) | A compaction dropped the records that waited for a declined enrollment | fixed |
| [380](bug-380-a-bad-sector-that-holds-nothing.md) | A bad sector that held nothing stopped all answers | fixed |
| [381](bug-381-bare-keys-alone-are-not-written-again.md) | A removed spare was not written again for bare keys alone | fixed |
| [382](bug-382-held-enrollments-took-room-again.md) | Enrollments that were held took room to be barred again | fixed |
| [390](bug-390-dead-keys-are-listed-in-every-meeting.md) | A revoked thief's dead keys cost every meeting seconds | fixed |
| [391](bug-391-an-inquiry-about-what-both-hold.md) | One orphan kept short meetings beside a large dead subtree from completing | fixed |
| [400](bug-400-a-backup-from-before-a-wipe.md) | The judge said that events were skipped, after a backup from before a wipe was put back | fixed |
| [410](bug-410-the-busiest-subtree-is-too-deep.md) | Two revoked subkeys draw the wait away from their admin | fixed |
| [411](bug-411-a-merged-wait-ends-early.md) | A merged wait ends while a tablet below it is full | fixed |
| [412](bug-412-more-than-eight-sponsors.md) | Nothing is awaited below a ninth sponsor | fixed |
| [420](bug-420-an-old-key-and-its-request-end-a-later-key.md) | A key from a backup, with its request, ends a later key | fixed |
| [421](bug-421-an-old-request-keeps-an-old-secret.md) | A request from a backup keeps an old secret on the device | fixed |
| [430](bug-430-a-bad-sector-among-the-news.md) | A bad sector under an everyday fact cuts every meeting with an inquiry | fixed |
| [431](bug-431-a-lost-card-that-cannot-be-read.md) | A lost card that could not be read stopped every answer, and `compact` too | fixed |
| [440](bug-440-a-false-account.md) | A thief's false account makes honest keys wait | open (stall) |
| [441](bug-441-a-carrier-that-is-full.md) | Revocations stayed with a carrier that was full | fixed |
| [442](bug-442-a-full-carrier-of-an-earlier-release.md) | Revocations stay with a full carrier of an earlier release | ended: [such a peer gets no exchange](../decisions/older-peers.md) |
| [443](bug-443-a-search-of-marks-that-never-ends.md) | Beside a thief's revoked subkeys, short meetings are always cut | open (stall) |
| [481](bug-481-a-revoked-thief-plants-revocations.md) | A revoked thief plants thousands of revocations | fixed. |
| [490](bug-490-agreements-come-back-with-a-new-enrollment.md) | Agreements from before a refusal came back with a new enrollment | fixed |
| [491](bug-491-told-of-one-chain-only.md) | A refused device with two chains was told of only one | fixed |
| [492](bug-492-a-carrier-that-is-also-a-subkey.md) | A cut-off carrier that was also a subkey handed over nothing | fixed |
| [493](bug-493-refused-for-a-declined-revocation.md) | A peer that was refused for a declined revocation was told nothing | fixed |
| [494](bug-494-a-declined-revocation-ends-no-meeting.md) | A declined revocation did not end the thief's meeting | fixed |
| [495](bug-495-cut-off-without-the-secret.md) | A cut-off device that lacked the members' secret was never told | fixed |
| [496](bug-496-a-refusal-without-proof.md) | A peer that is refused for a dropped revocation goes on saying yes | limit A |
| [497](bug-497-strangers-without-the-secret.md) | A cut-off device without the secret is not told by a carrier that it does not know | ended: a device without the secret answers nothing |
| [500](bug-500-a-rescued-subkey-acts-as-its-rescuer.md) | A rescued subkey acted as its rescuer | fixed |
| [501](bug-501-a-rescue-in-the-console-grants-more.md) | A rescue in the console granted more than the old key had | fixed |
| [502](bug-502-a-handover-loses-the-previous-roster.md) | After a handover, a conflict brought back a long-dropped member | fixed |
| [503](bug-503-a-handover-loses-a-flag.md) | A handover lost the flag on an undone removal | fixed |
| [504](bug-504-the-console-takes-a-paper-and-names-no-earlier-key.md) | The console took a paper and named no earlier key | fixed |
| [510](bug-510-an-app-is-not-told-of-an-admins-key.md) | An app was not told of a stolen admin's earlier key | fixed |
| [511](bug-511-an-app-does-not-say-that-it-was-an-admin.md) | `revoke` ended an admin's earlier key, and her team, if her device was an app | fixed |
| [512](bug-512-an-app-enrolls-a-known-key.md) | An app enrolled a cut-off key again, unasked | fixed |
| [513](bug-513-an-app-sees-no-undone-removal.md) | An app never saw the flag on an undone removal | fixed |
| [514](bug-514-a-tablet-that-has-moved.md) | Revoking a tablet that had moved did not name its new key | fixed |
| [515](bug-515-a-worker-keeps-the-lock.md) | A forked worker kept a killed app's folder locked | fixed |
| [520](bug-520-an-enrollment-that-was-pending.md) | A complete meeting leaves a refusal about an enrollment that was pending | fixed |
| [521](bug-521-old-agreements-keep-out-new-ones.md) | After 64 complete meetings, a cut one counts for nothing | fixed |
| [522](bug-522-rosters-that-list-a-cut-off-key.md) | Rosters that list a cut-off key hardly cross in short meetings | open (stall) |
| [530](bug-530-provision-drops-remnants.md) | `provision` destroyed the records that waited for lost enrollments | fixed |
| [531](bug-531-join-without-credentials.md) | With `credentials` lost, `join` replaced an enrolled key unasked | fixed |
| [532](bug-532-unknown-nested-arguments.md) | Unknown arguments in nested objects were ignored | fixed |
| [533](bug-533-a-batch-puts-back-a-dropped-key.md) | `enroll-all` put back a key that was dropped after a run that was cut short | fixed |
| [534](bug-534-provision-fails-after-the-swap.md) | `provision` failed after it had changed the store | fixed |
| [535](bug-535-signals-during-a-restart.md) | A restarting daemon lost SIGTERM, and died of SIGHUP | fixed |
| [536](bug-536-serve-beside-a-command.md) | `serve` failed with `in_use` if a command had the folder | fixed |
| [537](bug-537-not-one-line-of-json.md) | `--json` printed no line for an RSA key, and two for a revocation without its picture | fixed |
| [538](bug-538-no-event-for-room.md) | No event said that a full disk had room again | fixed |
| [550](bug-550-a-newcomers-first-key-is-not-named.md) | A newcomer's first key is neither ended nor named | fixed |
| [551](bug-551-a-wiped-store-whose-earlier-key-is-gone.md) | A wiped store is not recognised at the upgrade if its earlier key is not in the folder | fixed |
| [552](bug-552-a-restore-before-the-first-start.md) | A restore before the first start after an upgrade ends the key in use | fixed |
| [553](bug-553-a-forgotten-key-passes-for-a-void-one.md) | A key whose enrollment is forgotten passes for that of a void request | fixed |
| [554](bug-554-an-old-secret-that-nothing-dates.md) | An old secret from a backup is kept if its sponsor has said nothing of it | ended by [one secret](../decisions/one-secret.md) |
| [555](bug-555-a-granted-request-that-comes-back.md) | The old key lives on if a granted request comes back from a backup | ended by [one secret](../decisions/one-secret.md) |
| [556](bug-556-more-void-requests-than-are-named.md) | A granted key is not named after five further requests | ended by [one secret](../decisions/one-secret.md) |
| [560](bug-560-a-removal-after-the-accept.md) | A leaver's removal after the accept is left behind with no warning | fixed |
| [561](bug-561-the-successors-list-wins-an-old-conflict.md) | After a handover, the successor's list wins an old conflict | fixed |
| [562](bug-562-a-removal-below-a-gap.md) | A late copy leaves out a removal below a gap | fixed |
| [563](bug-563-a-history-too-long-to-copy.md) | A handover drops the history that does not fit, with no warning | fixed |
| [564](bug-564-a-thiefs-low-version-passes-unseen.md) | `handover accept --yes` copies a thief's roster of a low version | fixed |
| [565](bug-565-a-handover-loses-the-word-on-a-move.md) | A handover leaves behind the word that links a device's keys | fixed |
| [566](bug-566-a-paper-from-before-a-move.md) | `import` of a paper does not name the device's new key | fixed |
| [567](bug-567-the-new-key-of-a-tablets-subkey.md) | Revoking a tablet's subkey does not name its new key | fixed |
| [568](bug-568-a-thiefs-word-is-copied-unseen.md) | A handover copies a thief's word, which clears the flag on the successor's own roster | fixed |
| [569](bug-569-a-settled-conflict-is-flagged-anew.md) | A handover flags a conflict that the successor had settled | open (cost) |
| [570](bug-570-the-judge-and-a-peer-without-an-account.md) | The simulator did not allow the wait that follows a peer with no account | fixed, in the judge |
| [580](bug-580-the-spare-was-not-passed-on.md) | A revocation in the spare never reached a trusted peer | fixed |
| [581](bug-581-refused-back.md) | A carrier that a refusal had just cut off refused back, and handed over nothing | fixed |
| [582](bug-582-the-subkeys-chain-in-the-credentials.md) | A cut-off carrier that was also a subkey lost its chain as a member | fixed |
| [583](bug-583-a-refusal-on-a-held-link.md) | A stranger's empty refusal ended agreements | fixed |
| [590](bug-590-a-thief-keeps-the-orphans-unlisted.md) | A thief that stayed linked kept honest meetings waiting for the list of orphans | open (stall) |
| [591](bug-591-maintenance-spins-beside-a-failing-copy.md) | Maintenance spun while the second copy could not be written | fixed |
| [592](bug-592-a-duplicate-field-beside-labels.md) | A field that was given twice passed beside `labels` | fixed |
| [593](bug-593-a-batch-puts-back-anothers-dropped-key.md) | `enroll-all` put back a key that another admin had listed and dropped | fixed, but for removals by 0.1.0 |
| [600](bug-600-a-superfluous-key-ends-the-one-in-use.md) | A superfluous key that comes back ends the key in use | fixed |
| [601](bug-601-a-restore-that-has-caught-up.md) | A restore before the first start ends the key in use if the store has caught up | fixed |
| [602](bug-602-a-restored-admin-does-not-mark-her-key.md) | A restored admin's request does not mark her old key, and her team falls with the new one | fixed |
| [603](bug-603-join-believes-a-copied-fresh-mark.md) | `join` believes a `fresh` mark that came from a backup | fixed |
| [604](bug-604-another-networks-root-is-erased.md) | The secret of another network's root is erased unasked | fixed |
| [610](bug-610-the-spare-pushes-out-stored-revocations.md) | A thief's junk in the spare pushes stored revocations out of a handover | fixed |
| [611](bug-611-junk-shares-the-operators-turn.md) | A damaged carrier passes on a stranger's junk in place of its operator's revocations | fixed |
| [615](bug-615-hanging-up-tells-what-is-held.md) | By hanging up, a device told an outsider that it holds an enrollment | fixed |
| [620](bug-620-a-tight-disk-keeps-one-lot.md) | A tight disk drops the revocation of a second lost teammate | fixed |
| [621](bug-621-puppets-among-the-first-enrolled.md) | A thief's later puppets take the places of its team | fixed on the device that the carrier meets; the rest is under bug 481 |
| [630](bug-630-a-device-hides-a-new-key.md) | A stolen device's false words hide a moved tablet's new key | fixed |
| [631](bug-631-status-does-not-wait-for-an-admin-below.md) | `handover status` does not wait for the earlier rosters of an admin below the leaver | fixed |
| [632](bug-632-a-thiefs-conflict-is-copied-unseen.md) | `handover accept --yes` copies a thief's conflict, which puts a wider roster in force | fixed |
| [633](bug-633-a-word-on-two-members-is-dropped.md) | A handover flags a member who was put back knowingly | fixed |
| [634](bug-634-status-waits-for-a-version-that-is-never-copied.md) | `handover status` waits for a version that no successor copies | fixed |
| [640](bug-640-the-judge-and-a-large-release.md) | The judge said that a pending fact did not take effect, when a full disk held up a large release | fixed, in the judge |
| [641](bug-641-the-judge-and-a-cut-off-release.md) | The judge said that cut-off facts came from a peer, when they had been pending | fixed, in the judge |
| [650](bug-650-an-old-removal-copies-a-list-below-a-gap.md) | An old removal makes a late copy bring back a member whom the leaver removed | fixed |
| [651](bug-651-an-erased-key-comes-back.md) | A key that `join` erased comes back from a backup, and ends the one in use | fixed, by undoing the fix of bug 556 |
| [652](bug-652-copied-false-words-hide-a-new-key.md) | False words that a successor has copied hide the keys that he enrolls | fixed |
| [653](bug-653-an-erased-key-never-ends.md) | A granted key that `join` erased stays trusted after the device has heard of it | fixed, by undoing the fix of bug 556 |
| [660](bug-660-old-revocations-push-out-the-spare.md) | Old revocations push a new one in the spare out of a handover | fixed |
| [661](bug-661-a-revoked-thiefs-junk-goes-first.md) | A revoked thief's junk in the spare holds up stored revocations on a poor link | fixed |
| [662](bug-662-four-at-a-time.md) | A tight carrier passes on only four revocations of cut-off keys in a meeting | fixed |
| [670](bug-670-a-yes-on-the-word-of-one-branch.md) | A wiped device doubts a subtree that is full on itself | fixed |
| [671](bug-671-a-cut-off-roster-is-taken.md) | The judge took a roster from the device's own log for a peer's | fixed, in the judge |
| [680](bug-680-catching-up-beside-the-spare.md) | The judge wanted facts that a revocation in the spare had cut off | fixed, in the judge |
| [681](bug-681-a-warning-that-was-ahead-of-the-judge.md) | The judge held a warning against an older store | fixed, in the judge |
| [682](bug-682-its-own-root-before-its-chain-is-stored.md) | The judge did not know a device's own root until its chain was stored | fixed, in the judge |
| [683](bug-683-an-opening-that-was-timed-late.md) | The judge began to time an opening too late | fixed, in the judge |
| [684](bug-684-the-spare-of-a-failed-provisioning.md) | The judge did not know that a failed provisioning fills the spare | fixed, in the judge |
| [685](bug-685-a-full-tablet-speaks-for-its-team.md) | One full tablet ends a wiped device's doubt about its whole team | fixed |
| [686](bug-686-an-honest-spare-is-slow.md) | An honest spare crosses too slowly for a short meeting | fixed by the home |
| [687](bug-687-one-long-frame.md) | A handover to an unreadable dialer is one long frame | fixed |
| [700](bug-700-a-live-thiefs-junk-goes-first.md) | A live thief's junk in the spare holds up stored revocations on a poor link | fixed |
| [715](bug-715-a-word-that-comes-after-the-accept.md) | A leaver's word on a move is left behind if it comes after the accept | fixed |
| [716](bug-716-the-successors-word-fits-the-wrong-list.md) | A handover flags a member whom the successor put back himself | fixed |
| [717](bug-717-two-removals-around-a-gap.md) | A late copy keeps its signer's removal, and loses one that fell with the leaver | fixed |
| [718](bug-718-a-low-version-waits-for-a-conflict.md) | `handover accept --yes` copies a thief's low version, which a later conflict puts in force | fixed |
| [719](bug-719-a-removal-after-an-addition.md) | A late copy loses a fallen removal if its signer's own came after the addition | fixed, but for removals by 0.1.0 |
| [720](bug-720-a-teammates-rescue-hides-a-removal.md) | A rescue puts a removed member back, unless he is the first to be rescued | fixed |
| [721](bug-721-the-list-after-a-compaction.md) | After `compact`, `list revocations` leaves out stolen devices | fixed |
| [722](bug-722-an-unreadable-request-hides-the-earlier-key.md) | With an unreadable request, `revoke` names no earlier key | fixed |
| [723](bug-723-an-unreadable-note-is-lost.md) | `provision` loses `dropped-keys` if it cannot read that file | fixed |
| [724](bug-724-status-looks-only-at-her-latest-roster.md) | `handover status` looks only at the latest roster of an admin below the leaver | fixed |
| [725](bug-725-status-waits-for-the-successor-herself.md) | `handover status` waits for the successor herself, and names no cure that works | fixed |
| [726](bug-726-enroll-goes-without-the-note.md) | `enroll` takes a cut-off key for new if `dropped-keys` is unreadable or damaged | ended by [one secret](../decisions/one-secret.md) |
| [727](bug-727-an-unreadable-request-ends-no-earlier-key.md) | A sponsor that cannot read a kept request does not end the earlier key | ended by [one secret](../decisions/one-secret.md) |
| [731](bug-731-a-failed-read-of-the-shelf.md) | A failed read of the shelf gave a yes for a revoked key | fixed, but for a record that no read has got since the start, which is under bug 481 |
| [732](bug-732-a-shelved-key-gets-a-meeting.md) | A key whose revocation was on the shelf got a meeting from a tight disk | fixed |
| [733](bug-733-a-shelved-key-is-rescued.md) | A tablet whose revocation was on the shelf was rescued without a warning | fixed |
| [734](bug-734-a-recorded-knock-tells-dialers-apart.md) | A recorded knock told apart two dialers without the secret | fixed |
| [735](bug-735-a-recorded-knock-tells-listeners-apart.md) | A recorded knock tells apart two listeners without the secret | open (security) |
| [750](bug-750-the-console-takes-a-paper-and-names-no-new-key.md) | The console takes a paper or a code, and does not name the device's new key | fixed |
| [751](bug-751-the-console-signs-an-erased-name.md) | The console signs a name that the admin has erased | fixed |
| [752](bug-752-import-drops-the-bundles-after-the-first.md) | `import` drops every bundle after the first in a file or pipe | fixed |
| [753](bug-753-a-sponsor-in-an-agent-ends-no-earlier-key.md) | A sponsor whose key is in ssh-agent never ends a stolen tablet's earlier key | ended by [one secret](../decisions/one-secret.md) |
| [754](bug-754-an-app-rescues-a-revoked-key.md) | An app rescues a key that was revoked while the admin compared keys | fixed |
| [755](bug-755-one-lost-request-hides-an-earlier-key.md) | One lost request, and the console says nothing of a stolen tablet's earlier key | fixed |
| [756](bug-756-a-new-chain-that-fell-unheard.md) | A device whose new chain falls before it has heard goes on saying "not enrolled" | open (cost) |
| [757](bug-757-a-taken-name-is-noticed-too-late.md) | An output file that exists is noticed only after the act | fixed |
| [758](bug-758-a-test-kills-at-an-uncertain-place.md) | A test of `enroll-all` fails now and then | fixed |
| [760](bug-760-an-upgrade-follows-an-old-handover.md) | An upgrade followed a handover of long ago, and let a thief back in | fixed |
| [761](bug-761-a-new-key-undoes-a-removal-unflagged.md) | A rescue or a move undid another admin's removal, and nothing was flagged | fixed |
| [762](bug-762-a-second-rescue-undoes-a-removal.md) | A second rescue puts a removed device back in its team | fixed |
| [763](bug-763-an-import-turns-the-latest-into-the-oldest.md) | After an `import`, the urgent QR code has the oldest revocations | fixed |
| [764](bug-764-a-signed-snapshot-that-nobody-can-use.md) | One flipped bit made a snapshot useless, and it was signed all the same | fixed |
| [770](bug-770-a-failing-disk-ends-every-meeting.md) | A failing disk ended every meeting before the revocations had crossed | fixed by the home |
| [771](bug-771-no-subkey-for-a-device-under-repair.md) | A device under repair was handed no revocation of a subkey, and no orphan | limit A |
| [772](bug-772-an-enrollment-crosses-alone.md) | An enrollment crossed without the revocation in the spare | open (wrong yes) |
| [773](bug-773-complete-with-a-revocation-in-the-spare.md) | A meeting is complete although the carrier has not stored a revocation that it sent | fixed by the home |
| [774](bug-774-a-refused-chains-revocation-is-forgotten.md) | A device refuses a carrier for its admin's revocation, and then forgets that | fixed |
| [775](bug-775-a-disk-that-shows-room-and-takes-nothing.md) | A disk that refused writes but showed room went on allowing a removed member | fixed |
| [776](bug-776-a-compaction-is-called-damage.md) | A meeting that a compaction cut was reported as damage | fixed |
| [785](bug-785-an-unpaid-revocation-is-never-passed-on.md) | A revocation that a full subtree has set aside is never passed on | fixed |
| [786](bug-786-the-spare-travels-only-in-meetings.md) | A revocation in the spare travels only in meetings | fixed |
| [787](bug-787-a-rescue-beside-the-spare.md) | A tablet whose revocation waits in the spare is rescued without a warning | fixed |
| [800](bug-800-late-facts-overtake-the-empty-account.md) | Late facts overtake the empty account, and a full peer then waits for a period | fixed |
| [801](bug-801-a-slow-read-uses-up-the-peers-time.md) | A slow read uses up the peer's time before the meeting has begun | fixed |
| [802](bug-802-the-judge-lacks-the-wide-refusal.md) | The simulator did not know the wide refusal of a team with many conflicts | fixed in the judge |
| [803](bug-803-the-judge-misses-a-long-handover.md) | The simulator missed the end of a long handover | fixed in the judge |
| [804](bug-804-the-judge-misses-a-liar-that-is-full.md) | The simulator missed one way in which a liar passes for an earlier release | fixed in the judge |
| [805](bug-805-the-spare-cuts-off-a-revocation-on-its-way.md) | A revocation from the spare cuts off another on its way, and the meeting is called complete | fixed by the home |
| [806](bug-806-an-invalid-enrollment-is-cached.md) | An invalid enrollment is cached, and what its key signs is stored as valid | fixed |
| [807](bug-807-two-seeds-that-stay-open.md) | Two kinds of seed that stay open | traced: one fixed by the home, one a fault of the judge |
| [808](bug-808-orphans-that-are-still-moving.md) | Orphans are still moving after the last sweep | traced: the simulator's fault |
| [809](bug-809-two-more-seeds.md) | Two more seeds fail beside a disk that declines facts | traced: one fixed by the home, one a fault of the judge |
| [810](bug-810-a-capital-m-means-months.md) | `stale_after = "30M"` kept a device fresh for 913 days | fixed |
| [811](bug-811-an-open-quote-signs-the-later-rows.md) | An unclosed quote signed a sheet's later rows into a label | fixed |
| [840](bug-840-a-restore-without-birth-times.md) | Without times of birth, a restored folder trusted a revoked thief | fixed |
| [870](bug-870-a-quiet-revocation-stays-quiet.md) | A quiet revocation is not offered after the operator has handed it in | fixed |
| [871](bug-871-a-kill-costs-a-catching-up.md) | A kill in maintenance makes a device with one disk catch up again | fixed |
| [872](bug-872-a-revocation-in-the-log-alone.md) | A revocation is in force with its only copy in the log, and an old store takes it back | fixed |
| [873](bug-873-a-doubt-that-outlasts-the-fault.md) | A revocation that an operator handed to a failing disk is never stored | limit A: the judge was wrong |
| [874](bug-874-a-widened-doubt-outlasts-its-keys.md) | A device stays no witness for a team whose doubted keys are all revoked | fixed |
| [875](bug-875-a-record-that-no-label-counts.md) | A device with one disk loses an acknowledged revocation and does not notice | fixed |
| [876](bug-876-a-full-disk-leaves-a-snapshot-uncopied.md) | A full disk keeps a snapshot's revocations out of the second copy | fixed |
| [877](bug-877-a-caller-has-the-home-checked-again.md) | Every caller has all unstored revocations checked again | fixed |
| [878](bug-878-a-failed-provisioning-leaves-a-revocation-uncopied.md) | A failed provisioning leaves a revocation out of the second copy | fixed |
| [890](bug-890-roots-share-one-via.md) | A revoked root hides another root's undone edit | fixed |
| [930](bug-930-a-log-that-nobody-reads.md) | A log that nobody reads stops revocations | fixed |
| [931](bug-931-a-restart-dies-of-a-broken-pipe.md) | A restart dies of a broken pipe | fixed |
| [932](bug-932-a-crowd-cuts-its-own-carriers.md) | A crowd of carriers cuts its own calls | fixed |
| [933](bug-933-a-listed-peer-is-passed-over.md) | A listed peer is passed over in silence | fixed |
| [934](bug-934-a-meeting-reads-every-dead-key.md) | A meeting reads and holds every dead key | fixed |
| [990](bug-990-a-start-needs-a-write.md) | A device whose disk takes no write does not start | fixed |
| [991](bug-991-a-bad-sector-beside-the-log.md) | A bad sector of the second copy or the manifest stops a device for good | open (stop) |
| [992](bug-992-an-alarm-for-a-stored-record.md) | The alarm is raised for a record that the log has | fixed |
| [993](bug-993-the-upgrade-widens-a-mark.md) | The upgrade turns one thief's mark into the alarm | open (stop) |
| [1010](bug-1010-a-repeated-add-hides-a-removal.md) | A repeated `roster add` hid another admin's removal | fixed |
| [1011](bug-1011-a-whole-list-hides-a-removal.md) | `roster sign` with an old list undid a removal unflagged | fixed |
| [1012](bug-1012-removed-under-its-new-key.md) | A removed device came back unflagged under its earlier key | fixed |
| [1013](bug-1013-yes-erases-a-handed-admin-key.md) | `rescue --yes` erased the key of an admin who had been handed over | fixed |
| [1014](bug-1014-yes-erases-a-retired-admin-key.md) | `key --erase --yes` erased a trusted admin's secret | fixed |
| [1015](bug-1015-a-request-without-its-trail.md) | A request without its trail hides the earlier key | open (wrong yes) |
| [1016](bug-1016-a-false-flag-after-a-swap-by-hand.md) | A swap by hand raises a false flag at the next move | fixed |
| [1017](bug-1017-the-api-rescues-a-revoked-key.md) | The API enrolls the request of a revoked key | fixed |
| [1018](bug-1018-a-second-sponsor-hides-an-earlier-key.md) | A second sponsor hides an earlier key | fixed |
| [1019](bug-1019-a-handover-in-another-scope.md) | A handover waits for a key that has nothing to follow | fixed |
| [1020](bug-1020-a-repeated-add-falls-with-the-first.md) | A repeated addition is undone with no flag | fixed |
| [1030](bug-1030-removals-that-the-last-release-signed.md) | A removal that release 0.1.0 signed is undone unseen | open (old data) |
| [1031](bug-1031-a-disk-that-loses-all-but-the-label.md) | A revocation that a disk loses in both folders leaves no doubt | fixed |
| [1040](bug-1040-a-crowd-cuts-a-slow-carrier.md) | A crowd cuts a slow carrier before it is heard | fixed |
| [1041](bug-1041-each-revoked-deputy-is-a-new-room.md) | Each deputy that a thief revokes is a new room for orphans | fixed |
| [1100](bug-1100-one-chain-speaks-for-another.md) | A handover waits for a key whose other sponsor was handed over | fixed |
| [1101](bug-1101-a-held-chain-fills-the-disk.md) | A failed read beside a peer's chain passes for a full disk | fixed |
| [1102](bug-1102-a-search-stops-in-silence.md) | The search for earlier keys stops in silence | fixed |
| [1103](bug-1103-the-api-widens-a-rescued-admin.md) | The API gives a rescued admin her sponsor's scope | fixed |
| [1150](bug-1150-pipeline-gaps.md) | Four gaps in the first pipeline | fixed |
| [1210](bug-1210-a-start-checks-a-sample.md) | A start checks only a sample of the second copy | fixed |
| [1211](bug-1211-reads-on-the-thread-that-accepts-peers.md) | A question reads the disk on the thread that accepts peers | fixed |
| [1220](bug-1220-seen-while-only-the-log-has-it.md) | A revocation is listed while only the log has it | fixed |
| [1221](bug-1221-a-checkpoint-behind-the-tail.md) | A commit behind the log's tail gives the second copy a wrong checkpoint | fixed |
| [1222](bug-1222-provisioned-beside-a-full-disk.md) | A snapshot's revocations are in the log alone if the second disk is full | fixed |
| [1223](bug-1223-the-tail-is-copied-after-a-compaction.md) | After a compaction, the second copy gets a revocation that the log lacks | fixed |
| [1240](bug-1240-revocations-that-wait-for-a-worker.md) | Revocations that waited for a worker were dropped | fixed |
| [1241](bug-1241-a-quick-opening-and-a-slow-link.md) | After a quick opening, a slow link carried nothing | fixed |
| [1242](bug-1242-a-flood-in-an-honest-span.md) | Honest subtrees shared a span with a flood | fixed |
| [1260](bug-1260-a-cut-for-memory-stops-all-meetings.md) | In a crowd, a cut for memory stops all meetings, or drops an announcement | fixed |
| [1270](bug-1270-a-dropped-span-is-never-asked-about.md) | A dropped span is never asked about | fixed |
| [1271](bug-1271-two-stalls-under-small-caps.md) | Two stalls under small caps | fixed |
| [1290](bug-1290-an-audit-on-a-tight-disk.md) | On a tight disk an audit takes twice the memory that it did | open (cost) |
| [1291](bug-1291-an-admins-subtree-stays-unsettled.md) | An honest admin's subtree stays unsettled | fixed |
| [1310](bug-1310-orphans-in-memory.md) | Memory grows with the orphans | open (cost) |
| [1320](bug-1320-revoked-in-a-scope-that-is-not-kept.md) | A key that was revoked in a scope that is not kept | open (wrong yes) |
| [1340](bug-1340-a-failed-fill-of-the-second-copy.md) | A fill of the second copy fails, and the device shows the revocations all the same | fixed |
| [1341](bug-1341-a-name-that-nobody-can-fill.md) | A doubted key needs a person if no peer holds its revocation | open (stop) |
| [1390](bug-1390-a-crowded-teams-answer-lapses.md) | A crowded team's answer lapses after unrelated facts | fixed, in the judge |
| [1470](bug-1470-a-start-grows-with-the-store.md) | A start grows with the store | open (cost) |
| [1490](bug-1490-an-apps-label-hides-things.md) | An app's label could imitate its closing quote | fixed |
| [1500](bug-1500-spans-that-grew.md) | A partial device answers for scopes on which it has never caught up | fixed |
| [1501](bug-1501-whole-after-a-failed-provision.md) | A provision that fails makes a partial device whole, and it no longer starts | fixed |
| [1502](bug-1502-too-many-spans.md) | What a partial device keeps does not fit in an agreement, or in the note at rest | fixed |
| [1503](bug-1503-stranded-by-a-move.md) | A move strands a partial device's revocation of its own subkey | fixed |
| [1504](bug-1504-own-scope-not-kept.md) | A partial device whose own scope is not kept cannot catch up from its team | fixed |
| [1505](bug-1505-no-word-below-a-new-admin.md) | A partial caller gave no word below an admin that was new to it | fixed |
| [1506](bug-1506-orphans-of-its-own-snapshot.md) | A partial device's own snapshot did not give back its orphans | fixed |
| [1508](bug-1508-a-thiefs-share-of-a-phone.md) | A thief's share of a partial device is that of the largest network | open (cost) |
| [1520](bug-1520-a-coordinators-daemon-signs-no-bulletin.md) | A coordinator's daemon hardly ever signs a bulletin | fixed |
| [1521](bug-1521-a-full-subtree-silences-a-rebooted-coordinator.md) | One full subtree silenced every rebooted coordinator | fixed |
| [1522](bug-1522-an-orderly-stop-left-an-outdated-note.md) | An orderly stop left an outdated note at rest | open (wrong yes) |
| [1523](bug-1523-the-fleet-view-makes-up-damage.md) | The fleet view made up damage | fixed |
| [1540](bug-1540-a-depot-waits-for-every-neighbour.md) | A depot that cannot call is asked only after every neighbour | fixed |
| [1541](bug-1541-beacons-pass-the-quota.md) | On Bluetooth, a distant thief's revocations pass the quota | open (stall) |
| [1542](bug-1542-an-honest-region-uses-up-its-quota.md) | An honest region's bad day uses up its quota of rounds | open (stall) |
| [1543](bug-1543-a-backlog-on-a-metered-link.md) | A backlog on a metered link passes the cap, and slows the asking for revocations | open (stall) |
| [1544](bug-1544-slow-starts-while-the-home-stands-in.md) | Every start takes seconds while the home stands in for the second copy | open (cost) |
| [1545](bug-1545-a-partial-device-and-0.1.0-beside-a-flood.md) | A partial device's meeting with release 0.1.0 breaks if many revocations differ | fixed |
| [1560](bug-1560-an-alarm-for-a-stored-revocation.md) | An alarm for a revocation that was stored | fixed |
| [1561](bug-1561-not-kept-for-a-kept-team.md) | `not_kept` for a team that is kept | fixed |
| [1580](bug-1580-a-moved-second-copy-and-a-lost-store.md) | A moved second copy and a lost store | fixed |
| [1581](bug-1581-a-thief-has-an-honest-team-listed.md) | A thief elsewhere has an honest team listed in a bulletin | open (stall) |
| [1582](bug-1582-a-witness-beyond-its-scopes.md) | A partial device is a witness for scopes on which it has never caught up | fixed |
| [1600](bug-1600-a-notice-signed-as-a-subkey.md) | A partial device never gets a notice that was signed as a subkey | fixed |
| [1610](bug-1610-a-late-enrollment-and-grown-spans.md) | A partial witness speaks for a late enrollment beyond its scopes | fixed |
| [1620](bug-1620-an-alarm-after-one-failed-sync.md) | One failed sync and a power cut raise the alarm | fixed |
| [1640](bug-1640-held-in-the-log-alone.md) | A revocation that the log alone has is acknowledged | fixed |
| [1720](bug-1720-a-second-copy-left-behind.md) | The second copy is left behind, and the store is old or lost | fixed |
| [1721](bug-1721-a-notice-outside-the-kept-scopes.md) | A notice that is signed outside the kept scopes stays behind | fixed |
| [1722](bug-1722-cures-that-a-partial-device-cannot-use.md) | Two refusals name cures that a partial device cannot use | fixed |
| [1740](bug-1740-a-second-round-renews-the-bound-on-orphans.md) | A second round renews a meeting's bound on orphans | open (stall) |
| [1750](bug-1750-refused-calls-add-up-in-memory.md) | Refused calls add up in memory | fixed |
| [1751](bug-1751-a-live-flood-slows-revocations.md) | A live flood of revocations slows the honest ones | fixed |
| [1760](bug-1760-a-repeated-revocation-stops-an-import.md) | A repeated revocation is refused, and stops an import | fixed |
| [1761](bug-1761-revoked-during-a-meeting.md) | A refusal about a subtree that the witness saw fall during the meeting | fixed |
| [1770](bug-1770-two-meetings-at-once.md) | A device that is filled in one meeting leaves honest facts out of another | open (stall) |
| [1800](bug-1800-an-alarm-after-two-disk-errors.md) | Two disk errors and a power cut raise the alarm | open (stop) |
| [1801](bug-1801-an-unread-head-hides-a-cut-log.md) | A copy of the head that cannot be read hides a cut log | fixed |
| [1802](bug-1802-a-members-subkey-enrollment-stays-behind.md) | A partial device takes an enrollment that it never passes on | fixed |
| [1803](bug-1803-a-list-of-full-subtrees-widens-to-nothing.md) | A list of full subtrees widens until it is not sent | fixed |
| [1804](bug-1804-the-first-refusal-names-the-wrong-cure.md) | A subkey with two sponsors is refused for the wrong reason | fixed |
| [1850](bug-1850-a-revoked-member-stops-denials.md) | A revoked member on a roster stops a partial device's denials | fixed |
| [1851](bug-1851-an-export-with-a-declined-revocation.md) | The judge objects to an export with a revocation that a full disk declined | fixed |
| [1900](bug-1900-reviews-beside-a-flood.md) | Reviews of the awaited facts hold up a meeting beside a flood | fixed |
| [2001](bug-2001-a-snapshot-shared-the-live-log.md) | Copying over a snapshot changed the live store | fixed |
| [2002](bug-2002-a-read-only-snapshot-stopped-the-device.md) | Making a snapshot read-only stopped the device | fixed |
| [2003](bug-2003-a-store-replaced-under-the-daemon.md) | A daemon whose store was replaced acknowledged into deleted files | fixed |
| [2011](bug-2011-the-way-back-forgets-revocations.md) | The way back to 0.1.0 forgets revocations on a device with `never_restored` | fixed |
| [2012](bug-2012-the-home-uses-up-the-room.md) | An upgrade with 25 MB free stops the answers | fixed. An upgrade with under 20 MB free still ends in the reserve, as any disk does that is so full. |
| [2013](bug-2013-a-consent-is-dated-1970.md) | `fleet` says that a team last signed 57 years ago | fixed |
| [2014](bug-2014-compact-hides-a-removal.md) | After `compact`, a rescue put back a tablet that a revoked admin had dropped | fixed |
| [2015](bug-2015-a-second-bundle-does-not-catch-up.md) | `import A B` does not catch up from B if A had a pending fact | fixed |
| [2016](bug-2016-a-failed-snapshot-could-not-be-tried-again.md) | A snapshot that had failed could not be tried again | fixed |
| [2021](bug-2021-a-wiped-app-gives-up-an-admins-key.md) | A wiped app that was handed over gave up a trusted key with no warning | fixed |
| [2022](bug-2022-a-dropped-metered-call.md) | One dropped call on a metered link holds revocations back | fixed |
| [2023](bug-2023-the-radio-names-an-unknown-enrollment.md) | The radio named an enrollment that the hearer lacked | fixed |
| [2024](bug-2024-an-app-moves-for-nothing.md) | An app's rescue took a revoked sponsor's invitation, or another network's | fixed |
| [2025](bug-2025-no-note-after-idle-meetings.md) | A restart at rest stops all answers after many idle meetings | fixed |
| [2026](bug-2026-no-bulletin-before-a-shutdown.md) | An app that shuts down right after a meeting signs no bulletin | fixed |
| [2027](bug-2027-replayed-is-said-of-another-request.md) | `replayed` is said of a request that never counted | fixed |
| [2028](bug-2028-python-takes-a-string-for-a-list.md) | Python takes `keep="north"` as five scopes | fixed |
| [2029](bug-2029-labels-break-the-schemas.md) | With `Prefer: labels`, some responses break their schemas | fixed |
| [2030](bug-2030-a-restart-on-a-full-disk-voids-cursors.md) | A restart on a full disk voids the cursors | open (cost) |
| [2031](bug-2031-android-stops-advertising.md) | An Android phone stops advertising after its first caller | fixed |
| [2041](bug-2041-a-partial-admin-misses-a-new-key.md) | A partial admin who revoked a stolen tablet was told that it had no new key | fixed |
| [2042](bug-2042-a-whole-bundle-hides-the-news.md) | A phone that had imported a whole bundle carried no new revocation | fixed |
| [2043](bug-2043-a-subkey-in-two-scopes.md) | A subkey's revocation did not cross between two partial devices | fixed |
| [2044](bug-2044-no-news-for-a-lent-member.md) | With `news_within`, a partial device named cures that could not work | fixed |
| [2045](bug-2045-a-widened-device-cannot-be-provisioned.md) | A partial device could not be provisioned once a coordinator above it was revoked | fixed |
| [2046](bug-2046-a-confirmed-peer-is-called-unconfirmed.md) | A confirmed peer that keeps less was called unconfirmed | fixed |
| [2047](bug-2047-a-partial-successor-signs-too-much.md) | A partial successor signed a handover that whole devices had no room for | fixed |
| [2048](bug-2048-vouching-to-the-first-release.md) | A phone vouched to release 0.1.0 for a scope that it does not keep | fixed |
| [2051](bug-2051-a-briefing-without-orphans.md) | A briefed device trusted a revoked device | fixed |
| [2061](bug-2061-a-flood-holds-up-later-facts.md) | A flood holds up what is signed while it crosses | fixed |
| [2062](bug-2062-only-eight-late-revocations.md) | Of revocations that arrive together during a meeting, only eight cross | fixed |
| [2063](bug-2063-stale-in-a-long-meeting.md) | Two devices go stale in the middle of a working meeting | fixed |
| [2064](bug-2064-cut-meetings-escape-the-budget.md) | A full disk takes a device out of the radio's budget | fixed |
| [2065](bug-2065-absent-peers-hold-up-a-revocation.md) | Peers that have just left hold up a revocation | fixed |
| [2066](bug-2066-no-bulletin-among-phones.md) | After a boot, a coordinator among partial phones signed no bulletin | fixed |
| [2067](bug-2067-a-thief-takes-all-places.md) | A stolen admin keeps a phone from dialing its depot | fixed |
| [2071](bug-2071-blank-seals.md) | A full disk leaves blank seals, and nothing writes them again | fixed |
| [2073](bug-2073-a-full-disk-refuses-a-second-revocation.md) | A full disk refuses a second revocation of a key, with a false reason | fixed |
| [2100](bug-2100-a-limit-on-file-size-killed-commands.md) | A limit on file size killed a command without a word | fixed |
| [2101](bug-2101-answers-without-a-sector-that-is-back.md) | A device answered without a sector that could be read again | fixed |
| [2102](bug-2102-provision-moved-a-linked-store.md) | `provision` moved a linked store off its volume | fixed |
| [2103](bug-2103-provision-killed-before-its-settings.md) | A kill in `provision --keep` left a device that did not start | fixed |
| [2104](bug-2104-a-small-compaction-was-refused.md) | `compact` of a tiny log failed with 15 MiB free | fixed |
| [2150](bug-2150-copies-ate-the-reserve.md) | Copies of the store ate the disk's reserve, and the answers stopped | fixed |
| [2151](bug-2151-a-power-cut-counted-as-damage.md) | A power cut in a shared write counted as damage | fixed |
| [2152](bug-2152-a-dip-into-the-reserve-lasts.md) | A short dip into the reserve stops the answers for good | fixed |
| [2200](bug-2200-the-awaited-list-is-not-written-again.md) | A failed write of the awaited list is never tried again | fixed |
| [2250](bug-2250-the-guides-backup-drops-the-pointer.md) | The guide's backup drops the pointer | fixed |
| [2251](bug-2251-an-old-pointer-replaces-a-newer-one.md) | An old pointer is renamed over a newer one | fixed |
| [2252](bug-2252-a-damaged-pointer-stops-the-start.md) | A damaged pointer stops the start | fixed |
| [2253](bug-2253-no-way-off-a-failing-volume.md) | A device cannot leave a failing volume | fixed |
| [2254](bug-2254-a-full-disk-stops-a-start-that-moves-nothing.md) | A full disk stops a start that moves nothing | fixed |
| [2255](bug-2255-the-way-back-to-0-2-0-fails.md) | The way back to 0.2.0 fails with `never_restored` | fixed |
| [2260](bug-2260-a-restore-undoes-the-pointer.md) | A restore that overwrites puts the pointer back, and a thief is trusted | fixed |
| [2261](bug-2261-a-failed-move-lifts-the-bar.md) | A failed move lets release 0.1.0 in | fixed |
| [2262](bug-2262-an-export-eats-the-reserve.md) | An export eats the disk's reserve, and the answers stop | fixed |
| [2300](bug-2300-one-call-at-a-time.md) | The Bumble example dials nobody during a long meeting | fixed |
| [2301](bug-2301-callers-cut-each-other.md) | Callers beyond max_meetings cut each other before revocations cross | fixed |
| [2302](bug-2302-a-dropping-link-stalls.md) | A transfer stalls on a link that drops every call | fixed |
| [2303](bug-2303-silent-peers-hold-all-turns.md) | Paused peers hold all turns for dialing | fixed |
| [2304](bug-2304-an-enrollment-waits-behind-its-sponsors.md) | A new enrollment waits behind its own sponsor's earlier ones | fixed |
| [2350](bug-2350-pieces-take-the-short-forms-place.md) | Pieces took the short form's place, and a hearer of 0.2.0 lost half the repeats | fixed |
| [2351](bug-2351-neighbours-silence-the-whole-form.md) | Neighbours' short forms silenced the whole one | fixed |
| [2352](bug-2352-the-sender-knows-only-one-enrollment.md) | A sender that holds only one enrollment never sends the whole form | fixed |
| [2353](bug-2353-a-full-lobby-cuts-slow-callers.md) | A full lobby cuts slow callers before their revocations cross | open (wrong yes) |
| [2354](bug-2354-late-peers-pass-max-meetings.md) | Peers that answer late take the dialed meetings past max_meetings | open (stall) |
| [2355](bug-2355-the-smallest-packets.md) | A radio with packets of 36 bytes sends nothing for a key with two enrollments | fixed |
| [2400](bug-2400-more-revoked-subkeys-than-are-named.md) | A partial device names only so many revoked subkeys | fixed. |
| [2401](bug-2401-a-region-with-very-many-revoked-subkeys.md) | Very many revoked subkeys still fill a partial device's room for orphans | fixed |
| [2402](bug-2402-subkeys-fill-the-room-for-orphans.md) | Honestly revoked subkeys filled a partial device's room for orphans | fixed. Its rest was bugs 2401 and 2450. |
| [2403](bug-2403-too-long-for-the-radio.md) | A revocation that was too long for the radio was never sent | fixed |
| [2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md) | A few revoked subkeys shut a device's orphan out of a partial device | fixed |
| [2451](bug-2451-an-early-round-without-room.md) | A briefed device trusted revoked devices whose orphans had found no room | fixed |
| [2452](bug-2452-a-sponsor-of-0-2-0-does-not-brief.md) | A sponsor of release 0.2.0 briefs no new device in short meetings | open (stall) |
| [2453](bug-2453-a-thiefs-orphans-delay-briefings.md) | A distant thief's orphans delay every briefing | fixed |
| [2454](bug-2454-subkeys-are-named-again-and-again.md) | Idle meetings between several regions name all revoked subkeys each time | fixed. |
| [2460](bug-2460-asset-tags-hide-a-second-ticket.md) | A list of asset tags hides a second ticket | fixed |
| [2461](bug-2461-a-heading-of-joined-words.md) | `enroll-all` passes over a column called "TeamName" | fixed |
| [2462](bug-2462-an-erased-code-is-read.md) | A QR code that was erased from a picture is read | fixed |
| [2500](bug-2500-a-linked-key-stays-behind.md) | `join` and `key --passphrase` left the secret behind a linked `secret.key` | fixed |
| [2501](bug-2501-a-bare-consent-is-not-reviewed.md) | The library's `enroll`, and the API's without a request, took a known or revoked key | fixed |
| [2502](bug-2502-an-apps-paper-spares-earlier-keys.md) | An app's paper left the device's earlier keys trusted | fixed |
| [2503](bug-2503-a-widened-store-is-declared-current.md) | `declare-current` made a widened store a witness for scopes that it had never seen | fixed |
| [2504](bug-2504-a-damaged-store-is-declared-current.md) | `declare-current` makes a witness of a store that has noticed a loss | fixed |
| [2550](bug-2550-a-rescue-undoes-its-own-admins-removal.md) | A rescue put back a revoked tablet that its own fallen admin had dropped | fixed |
| [2551](bug-2551-erase-takes-the-present-secret.md) | `key --erase` erased the present secret | fixed |
| [2552](bug-2552-a-staged-secret-outlasts-a-move.md) | A killed command's copy of a secret outlasted every move, once the key was linked | fixed |
| [2553](bug-2553-erased-through-a-dangling-link.md) | `key --erase` called a secret erased whose volume was away | fixed |
| [2554](bug-2554-a-json-preview-names-no-other-key.md) | `--json revoke --preview` named none of a device's other keys | fixed |
| [2555](bug-2555-compact-hides-a-later-key.md) | After `compact`, an empty list of later keys is called complete | fixed |
| [2556](bug-2556-a-lost-manifest-hides-a-widening.md) | A widened store that has lost its manifest can be declared current | fixed |
| [2601](bug-2601-a-quiet-revocation-in-a-complete-meeting.md) | A complete meeting leaves a quiet revocation behind | fixed |
| [2602](bug-2602-witnesses-of-one-branch-need-an-operator.md) | After a boot, witnesses of one branch leave a device needing its operator | open (stop) |
| [2603](bug-2603-no-witness-is-left.md) | A device that has kept a copy needs its operator if no whole witness is left | open (stop) |
| [2604](bug-2604-a-new-admin-on-a-partial-device.md) | A new admin stops a partial device's answers until its next meeting | fixed |
| [2605](bug-2605-a-full-tablet-makes-every-restart-a-boot.md) | One full tablet anywhere makes every restart count as a boot | open (stall) |
| [2606](bug-2606-seventeen-full-subtrees.md) | Seventeen full subtrees make every meeting `cut` | fixed |
| [2607](bug-2607-a-lone-depots-only-witness.md) | A revoked thief is a lone depot's only witness, for itself | limit B |
| [2608](bug-2608-a-fact-that-the-recorder-never-read.md) | The history checker fails a fact that its recorder never read | fixed |
| [2650](bug-2650-no-key-had-two-sponsors.md) | The checkers gave no key two sponsors | fixed |
| [2651](bug-2651-a-void-request-is-enrolled.md) | A void request is enrolled | fixed |
| [2652](bug-2652-a-removed-member-is-allowed-again.md) | A removed member is allowed again, although nobody added him | limit F |
| [2653](bug-2653-a-judge-knows-more-than-a-wiped-device.md) | The history checker demanded a reason that a wiped device cannot know | fixed |
| [2700](bug-2700-the-console-starts-a-team-that-exists.md) | The console signs a first roster unasked, and shuts a team out | fixed |
| [2701](bug-2701-a-removal-is-called-an-addition.md) | Settling a conflict, a removal is called an addition | fixed |
| [2702](bug-2702-a-failed-preview-stops-a-guardian.md) | A guardian who lacks a key's enrollment cannot agree in the console | fixed |
| [2703](bug-2703-a-phones-link-outlives-the-next.md) | A phone's console outlives the next link | fixed |
| [2704](bug-2704-the-console-revokes-an-unshown-subkey.md) | The console's rescue revokes a subkey that it never showed | fixed |
| [2705](bug-2705-the-console-on-a-partial-device.md) | The console says false things of scopes that are not kept | fixed |
| [2706](bug-2706-a-search-hides-that-there-is-more.md) | The search for a stolen device lists 20 of 25 in silence | fixed |
| [2707](bug-2707-the-console-knows-one-scope-of-two.md) | An admin of two teams can use the console for only one | fixed |
| [2708](bug-2708-six-tabs-stop-the-console.md) | Six tabs stop the console, which blames the daemon | fixed |
| [2709](bug-2709-the-console-claims-every-answer.md) | With `news_within`, the console says that it answers every question | fixed |
| [2710](bug-2710-a-listener-cannot-open-again.md) | A listener that shuts its device down cannot open it again | fixed |
| [2711](bug-2711-a-second-ticket-is-passed-over.md) | A second ticket that has lost its prefix is passed over | fixed |
| [2712](bug-2712-a-misspelt-column.md) | `enroll-all` signs its rows without a misspelt column | fixed |
| [2713](bug-2713-a-repeated-enroll-undoes-a-removal.md) | `enroll --team --yes`, run again, puts a removed member back | fixed |
| [2714](bug-2714-inverted-codes-are-not-read.md) | An inverted or transparent QR code is not read | fixed |
| [2715](bug-2715-one-of-several-codes.md) | Of several QR codes in a picture, one is taken in silence | fixed |
| [2720](bug-2720-a-large-photo-is-too-much.md) | A photo of 64 million pixels is too much for the reader | fixed |
| [2721](bug-2721-transparent-dark-squares.md) | A code whose dark squares are transparent is not read | fixed |
| [2722](bug-2722-a-heading-of-several-words.md) | `enroll-all` passes over a column called "Team name" | fixed |
| [2723](bug-2723-a-second-ticket-behind-many-keys.md) | A second ticket is still passed over behind 16 keys | fixed |
| [2724](bug-2724-a-rescue-with-many-subkeys.md) | The console cannot rescue a device with 2,000 subkeys | fixed |
| [2725](bug-2725-a-grey-code-on-grey.md) | The console does not read a transparent code in a middle shade | fixed |
| [2751](bug-2751-a-late-copy-undoes-a-lower-removal.md) | `handover recover` undid a removal that its device held | fixed |
| [2752](bug-2752-a-code-signs-a-key-left-out.md) | `--seen CODE` signed the key that the dry run had left out | fixed |
| [2753](bug-2753-second-guardians-cannot-revoke.md) | The guardians under a second sponsor could not revoke | fixed |
| [2754](bug-2754-a-late-copy-makes-a-conflict.md) | `handover recover` made a conflict that let in a member whom both admins had removed | fixed |
| [2755](bug-2755-a-handover-shuts-a-subkey-out.md) | "costs nothing", and the revocation shut a subkey out of its team | fixed |
| [2756](bug-2756-a-daemon-outlives-its-agent.md) | A daemon could not revoke once its ssh-agent had restarted | open (stop) |
| [2757](bug-2757-a-move-ends-a-daemon-with-an-agent.md) | `join` ended a daemon that took its encrypted key from ssh-agent | fixed |
| [2758](bug-2758-an-agent-cannot-open-a-welcome.md) | With a key in ssh-agent, `accept` dropped the members' secret in silence | open (stop) |
| [2759](bug-2759-a-partial-device-asks-for-a-given-consent.md) | A partial device asked for a consent that was given and accepted | fixed |
| [2770](bug-2770-a-copied-removal-counts-as-new.md) | `handover recover` took the copy of a removal for a new one | fixed |
| [2771](bug-2771-a-handover-waits-for-the-leavers-subkey.md) | `handover status` waited for ever for the leaver's own subkey | fixed |
| [2772](bug-2772-a-guardian-cannot-ask-the-first-guardians.md) | A guardian under a second sponsor cannot always ask the first guardians | open (stall) |
| [2773](bug-2773-a-stale-partial-device-still-blames.md) | A partial device that was also stale still asked for a given consent | fixed |
| [2774](bug-2774-a-late-copy-ignores-a-colleagues-addition.md) | `handover recover` shut out a member whom a colleague had put back | fixed |
| [2775](bug-2775-a-subkey-is-sent-for-the-secret.md) | `accept` told every subkey to fetch the members' secret | fixed |
| [2776](bug-2776-a-late-copy-drops-the-successors-member.md) | `handover recover` shuts out a member whom the successor has added | fixed |
| [2777](bug-2777-two-late-copies-undo-a-removal.md) | Two admins who recover at once undo a removal that both hold | fixed |
| [2780](bug-2780-an-earlier-addition-answers-a-removal.md) | `handover recover` lets a colleague's earlier addition undo a removal | fixed |
| [2781](bug-2781-an-answered-removal-hides-a-lower-one.md) | `handover recover` overlooks a later removal below an answered one | fixed |
| [2782](bug-2782-two-removals-in-one-second.md) | `handover recover` takes two removals in one second for one | fixed |
| [2783](bug-2783-erase-cuts-a-chain-of-links.md) | `key --erase` removes a link through which `secret.key` leads | fixed |
| [3000](bug-3000-a-partial-device-answers-from-a-full-subtree.md) | A partial device allowed a removed member where whole devices had no room | fixed |
| [3050](bug-3050-a-start-without-the-card.md) | A start without the volume of `never_restored` splits the second copy | fixed |
| [3051](bug-3051-new-parents-are-not-synced.md) | A power cut takes a new device's whole folder | fixed |
| [3052](bug-3052-a-full-disk-halts-a-snapshots-store.md) | A disk that fills during a snapshot halts the store | fixed |
| [3053](bug-3053-a-failed-join-asks-to-erase-its-key.md) | After a full disk, the second `join` asks to erase a key that nobody has seen | fixed |
| [3054](bug-3054-an-unreadable-note-counts-as-none.md) | An unreadable note of a device's past counts as none | fixed |
| [3055](bug-3055-a-killed-provision-brings-a-key-back.md) | An app that is killed in `provision` brings a stolen key back | fixed |
| [3056](bug-3056-a-locked-key-store-costs-the-note.md) | A start with a locked key store ends an app's answers | fixed |
| [3057](bug-3057-a-partial-provision-drops-an-orphan.md) | A partial device's `provision` drops a device's revocation | fixed |
| [3100](bug-3100-a-live-signers-room-is-full.md) | A live signer's revoked subkeys shut out its revocation of a device below a fallen admin | fixed |
| [3101](bug-3101-subkeys-bury-stolen-tablets.md) | After a wipe, old subkeys crowded a fallen region's stolen tablets out of the offer | fixed |
| [3150](bug-3150-a-widened-store-counts-as-new.md) | A widened device took its sponsor's old snapshot for a second word | fixed |
| [3151](bug-3151-a-full-tablet-keeps-a-wiped-device-unconfirmed.md) | One stolen tablet kept a wiped device unconfirmed | open (stall) |
| [3152](bug-3152-revoked-devices-delay-a-first-answer.md) | A distant thief's revoked devices delay a new device's first answer | fixed |
| [3200](bug-3200-a-second-join-erases-a-guardians-key.md) | A second `join` erased a guardian's key with no question | fixed |
| [3201](bug-3201-except-is-ignored.md) | `handover accept --except` passed over a key further down | fixed |
| [3202](bug-3202-the-console-settles-without-the-lower-lists.md) | Settling a conflict, the console ticked a removed member as being on every list | fixed |
| [3203](bug-3203-lists-hide-what-a-device-lacks.md) | Lists and views did not say that their device lacks facts | fixed |
| [3250](bug-3250-a-restart-into-bad-settings.md) | `join` ended the daemon if its settings had got a mistake | fixed |
| [3270](bug-3270-old-revocations-push-news-off-the-radio.md) | In an old network, the radio never sent most of a team's new revocations | fixed |
| [3271](bug-3271-the-radio-is-silent-without-the-enrollment.md) | A radio did not send a revocation whose enrollment it lacked | fixed |
| [3272](bug-3272-called-while-dialing.md) | A Bluetooth app that was called while it dialed never dialed again | fixed |
| [3273](bug-3273-a-removal-waits-behind-a-backlog.md) | A roster's removal or a subkey's revocation waits behind an honest backlog | fixed |
| [3275](bug-3275-a-backlog-comes-from-every-peer.md) | A backlog is fetched from every listed peer at once | open (stall) |
| [3300](bug-3300-a-restored-folder-starts-without-its-card.md) | A folder that is restored from nothing starts without its card | fixed |
| [3301](bug-3301-a-whole-copy-is-called-missing.md) | A device does not start, and calls its whole second copy missing | fixed |
| [3302](bug-3302-a-move-by-release-0-2-0.md) | No start after release 0.2.0 has moved the second copy | open (stop) |
| [3303](bug-3303-two-homes-keep-a-larger-reserve.md) | A short dip into the reserve can still last | fixed |
| [3304](bug-3304-a-used-half-store-is-discarded.md) | A half store that release 0.2.0 has used is discarded | fixed |
| [3305](bug-3305-a-restart-into-unusable-settings.md) | `join` still ends the daemon if its settings can be read but not used | fixed |
| [3320](bug-3320-a-partial-device-refuses-in-a-large-network.md) | In a large network, a partial device refuses about a region that has room | open (stop) |
| [3322](bug-3322-going-back-forgets-what-is-awaited.md) | After going back to 0.2.0, a device forgot all that it awaited | fixed |
| [3340](bug-3340-confirmed-by-witnesses-without-room.md) | Wiped devices were confirmed by witnesses that had no room for their revocations | fixed |
| [3360](bug-3360-fetched-revocations-take-the-carriers-share.md) | Old revocations that a device fetched left no room for new ones | fixed |
| [3361](bug-3361-notices-take-every-short-meeting.md) | A partial device's notices took every short meeting | fixed |
| [3362](bug-3362-puppets-push-out-the-oldest.md) | After a wipe, a thief's puppets pushed the oldest revocations out of the offer | fixed |
| [3380](bug-3380-a-stolen-key-spares-its-earlier-one.md) | A stolen key could have its earlier one spared | fixed |
| [3381](bug-3381-except-after-an-earlier-handover.md) | `--except` was refused for a key that the leaver had once taken over | fixed |
| [3382](bug-3382-commands-drop-the-gap.md) | `roster conflicts` and `fleet` did not say that their device lacks facts | fixed |
| [3383](bug-3383-a-wiped-device-calls-its-lists-complete.md) | A device that caught up after an admin fell called its lists complete | fixed |
| [3384](bug-3384-an-earlier-key-leaves-status.md) | An earlier key that only its device has named leaves `status` when the new key is revoked | open (wrong yes) |
| [3385](bug-3385-except-comes-too-late.md) | `--except` does not say that a key with new terms was taken over before | fixed |
| [3400](bug-3400-a-late-copy-undoes-an-unheard-removal.md) | `handover recover` undid a removal whose edit it never got | fixed |
| [3401](bug-3401-a-late-copy-drops-a-member-of-both-sides.md) | `handover recover` shut out a member whom both sides listed | fixed |
| [3402](bug-3402-a-late-copy-overrules-a-settled-conflict.md) | `handover recover` restores an edit that its admin had settled against | fixed |
| [3403](bug-3403-two-late-copies-shut-out-a-member.md) | Two admins who recovered at once shut out a member whom both kept | fixed |
| [3420](bug-3420-a-removal-below-a-lost-conflict.md) | A lost removal is not awaited below a lost conflict | fixed |
| [3421](bug-3421-signing-anew-did-not-end-the-wait.md) | Signing a lost roster anew did not end the refusal | fixed |
| [3422](bug-3422-declared-current-with-a-loss.md) | `declare-current` still confirms some stores that have lost a roster | fixed. Its rest was bug 4350. |
| [3423](bug-3423-the-checker-fails-a-version-above-a-lost-one.md) | The history checker failed a roster that was numbered above a lost one | fixed |
| [3440](bug-3440-pieces-of-many-revocations-never-join.md) | The pieces of more than 256 revocations never joined | fixed |
| [3441](bug-3441-a-restart-halves-the-repeats.md) | After a restart, orphans took the latest revocations' repeats | fixed |
| [3442](bug-3442-never-whole-after-a-restart.md) | After a restart, all but the latest revocations never go whole | fixed |
| [3443](bug-3443-a-backlog-and-a-restart-bury-news.md) | A backlog and then a restart kept a team's news off the radio | fixed |
| [3460](bug-3460-three-seeds-that-aim-at-the-home.md) | Three of 1,000 seeds that aim at the home fail | fixed |
| [4000](bug-4000-a-lost-seal-and-a-kill.md) | A kill after a failed write of the seal counts as a boot | fixed |
| [4001](bug-4001-a-meeting-sends-the-same-facts-for-long.md) | A meeting with a full disk sends the same facts thousands of times | open (stall) |
| [4050](bug-4050-a-failed-read-passed-for-damage.md) | A failed read at a start passed for damage | fixed |
| [4051](bug-4051-a-declined-import-is-not-awaited.md) | A removal that a full disk declined in an import was not awaited | fixed |
| [4100](bug-4100-a-witness-lacks-a-roster.md) | A witness vouched for a roster that it knew to be outdated | fixed |
| [4101](bug-4101-a-long-search-ends-a-briefing.md) | Many rosters ended a new device's briefing | fixed |
| [4102](bug-4102-an-orphan-waits-behind-a-backlog.md) | A revocation waits behind a backlog if its carrier lacks the enrollment | fixed |
| [4150](bug-4150-the-sixteenth-handover.md) | The 16th honest handover of a region could not be completed | open (stall) |
| [4200](bug-4200-the-room-for-orphans-is-counted-anew.md) | The room for orphans was counted anew for each message | open (stall) |
| [4201](bug-4201-a-full-member-stops-denials.md) | One stolen tablet stops a partial device's denials for its team | open (stall) |
| [4202](bug-4202-a-full-disk-is-sent-the-same-marks.md) | A full disk is sent the same revoked subkeys in every meeting | open (stall) |
| [4250](bug-4250-the-console-ignores-a-gap.md) | The console says "No rosters are in conflict" on a partial device | fixed |
| [4251](bug-4251-a-removal-hits-the-old-key.md) | `roster remove` by nickname took off only a rescued device's old key | fixed |
| [4252](bug-4252-a-fallen-key-becomes-a-guardian.md) | A revoked or cut-off key was taken as a guardian | fixed |
| [4253](bug-4253-the-way-back-from-a-total-loss.md) | The guide's way back from a total loss left most branches refusing | fixed |
| [4254](bug-4254-a-raise-misses-the-deputys-chain.md) | `allowance raise` did not say that a standing deputy must raise too | fixed |
| [4255](bug-4255-a-failed-enroll-has-enrolled.md) | `enroll --team` with another admin's team failed, but had enrolled the key | fixed |
| [4256](bug-4256-a-datagram-for-a-cut-off-key.md) | A hearer dropped the revocation of a cut-off key, and later trusted that key | limit A |
| [4257](bug-4257-an-apps-code-lacks-the-earlier-key.md) | An app's QR code left out a stolen tablet's earlier key | fixed |
| [4258](bug-4258-an-apps-request-passes-for-a-newcomers.md) | An app's request for a second sponsor passed for a newcomer's | fixed |
| [4259](bug-4259-revoked-while-the-key-store-waits.md) | A revoked tablet was rescued if its revocation came while the key store waited | fixed |
| [4260](bug-4260-a-bulletin-clears-an-orphan.md) | A bulletin cleared a key that its signer held revoked | open (wrong yes) |
| [4261](bug-4261-an-orphan-dials-nobody.md) | A revocation that came before its enrollment dialed nobody | fixed |
| [4262](bug-4262-the-consoles-codes-leave-some-out.md) | "Show them all as a QR code" left out revocations | fixed |
| [4263](bug-4263-a-moved-app-is-deaf.md) | An app that had moved could not read datagrams until it met its sponsor | fixed |
| [4264](bug-4264-an-apps-events-have-no-cursor.md) | An app that resumed its events skipped some | fixed |
| [4265](bug-4265-a-screenshot-of-the-console-is-not-read.md) | Half the screenshots of the console's code for three revocations could not be read | fixed |
| [4266](bug-4266-a-damaged-console-takes-no-code.md) | The console of a damaged device offered no way to scan a revocation | fixed |
| [4267](bug-4267-shut-down-does-not-wait-for-calls.md) | `open` just after `shut_down` can find the folder in use | open (cost) |
| [4268](bug-4268-the-judge-takes-0-2-0-for-0-1-0.md) | The history checker took release 0.2.0 for 0.1.0 | fixed |
| [4269](bug-4269-a-rerun-of-a-rescue-is-silent.md) | A rescue that was killed and run again left the device out of its team, in silence | fixed |
| [4300](bug-4300-a-mistaken-config-moved-the-second-copy.md) | A mistaken config moved the second copy, and a restore then forgot a revocation | limit C |
| [4301](bug-4301-a-move-heard-after-the-revocation.md) | Nobody was told of a stolen tablet's new key, if its revoker heard of the move afterwards | fixed. Its rest was bug 4461. |
| [4302](bug-4302-join-and-a-piped-passphrase.md) | `join` ended a daemon whose passphrase came by a pipe | fixed |
| [4303](bug-4303-abandoned-audits-held-up-the-api.md) | Audits whose callers had gone held up a revocation | fixed |
| [4304](bug-4304-a-cosignature-for-an-asker-revoked-meanwhile.md) | A guardian cosigned for an asker whose revocation came while the key store waited | fixed |
| [4305](bug-4305-a-guardian-that-has-moved.md) | The erased key of a device that had moved was taken as a guardian | fixed |
| [4350](bug-4350-an-old-store-is-still-declared-current.md) | `declare-current` still confirmed some old stores | fixed |
| [4351](bug-4351-a-restart-into-the-default-folder-is-refused.md) | A restart into the default second folder was refused | fixed |
| [4352](bug-4352-a-restart-puts-a-removal-behind-the-backlog.md) | After a restart, every roster waits behind a backlog | fixed |
| [4353](bug-4353-a-compaction-passes-for-damage.md) | Work that a compaction overtook said that the store was damaged | fixed |
| [4370](bug-4370-a-dead-enrollment-keeps-a-revocation-quiet.md) | A cut-off enrollment keeps a revocation from being passed on | fixed |
| [4371](bug-4371-a-session-calls-a-revoked-peer-admitted.md) | A session calls a revoked peer admitted | fixed |
| [4372](bug-4372-a-long-survey-is-given-up.md) | A device that holds few facts gives up on its peer's long survey | open (stall) |
| [4373](bug-4373-five-mistakes-of-the-simulator.md) | The simulator blames five sound devices | fixed |
| [4400](bug-4400-a-restart-forgets-the-keys-called-revoked.md) | A restart gave the yes back to keys that their admin had called revoked | fixed |
| [4401](bug-4401-a-silent-link-keeps-the-yes.md) | Keys that their admin had called revoked got a yes until a silent link timed out | fixed |
| [4402](bug-4402-a-witness-lacks-a-second-list.md) | A witness vouched for a roster that it knew to be double-signed | fixed |
| [4420](bug-4420-a-partial-device-denies-a-members-subkey.md) | A partial device denied a listed member's subkey | fixed |
| [4421](bug-4421-a-whole-device-denies-a-members-subkey.md) | A whole device denies a listed member's subkey | open (wrong answer) |
| [4440](bug-4440-names-that-no-label-asks-for.md) | Nothing asked for the names behind a label | fixed |
| [4441](bug-4441-a-record-added-again-hides-a-loss.md) | A stored record that was added again made up for a lost one | fixed |
| [4442](bug-4442-a-backup-from-before-a-move.md) | A backup from before both folders were moved did not start | fixed |
| [4460](bug-4460-a-lost-config-and-a-missing-card.md) | A device with a lost config began an empty second copy where its card had been | fixed |
| [4461](bug-4461-the-log-does-not-show-who-knew.md) | A revoker who heard of a move from a snapshot was not told of the new key | fixed |
| [4480](bug-4480-a-restored-revocation-stays-behind.md) | A full subtree's revocation stays behind after a wipe or an upgrade | fixed |
| [4481](bug-4481-provisioning-spreads-planted-revocations.md) | A provisioned device passes on what a refused thief has planted | fixed |
| [4500](bug-4500-backup-of-half-a-store.md) | The simulator takes a backup of half a store for acknowledged | fixed |
| [4501](bug-4501-only-the-name-of-a-notice.md) | A full disk kept only the name of a notice | fixed |
| [4502](bug-4502-alarm-with-a-tiny-home.md) | A device with a tiny home needed its operator | fixed |
| [4503](bug-4503-meeting-stopped-by-a-cap.md) | One of two facts with the same short id never crossed | fixed |
| [4504](bug-4504-answer-ends-as-unconfirmed.md) | An answer ended as unconfirmed in a meeting with a further witness | fixed |
| [4520](bug-4520-the-status-hides-two-refusals.md) | The status hid two kinds of refusal | fixed |
| [4521](bug-4521-a-failed-read-refuses-a-whole-subtree.md) | A failed read of a key called revoked stops the yes for the caller's whole subtree | fixed |
| [4522](bug-4522-a-depot-waits-with-its-only-witness.md) | A depot refuses about a team for as long as its only witness awaits a roster | fixed |
| [4523](bug-4523-an-answer-ends-in-a-meeting-with-a-liar.md) | An answer ended in a meeting with a lying witness | fixed |
| [4524](bug-4524-one-violation-after-a-machine-rejoined.md) | The lab saw one violation on a machine that had rejoined | fixed |
| [5000](bug-5000-partial-peers-end-a-rumor.md) | Partial peers of another scope ended a rumor | fixed |
| [5001](bug-5001-anothers-fact-hides-an-own-decision.md) | Another's revocation hid a device's own from its schedule | fixed |
| [5002](bug-5002-a-repair-that-lacks-room.md) | A repair that lacks room does not say so, and its admin cannot revoke | open (stop) |
| [5003](bug-5003-a-wider-keep-on-a-full-disk.md) | A device with a wider `keep` did not start on a full disk | fixed |
| [5050](bug-5050-a-large-bundle-lacks-earlier-keys.md) | A bundle for more than 16 tablets silently lacked earlier keys | fixed |
| [5051](bug-5051-the-consoles-code-drops-earlier-keys.md) | The console's code for one tablet dropped its oldest keys | fixed |
| [5052](bug-5052-the-console-calls-a-consent-a-revocation.md) | The console called a handover's consent a revocation | fixed |
| [5053](bug-5053-a-radio-holds-back-a-cut-off-key.md) | A radio never sent a root's revocation of a key that it held to be cut off | fixed |
| [5054](bug-5054-a-stale-enroll-has-enrolled.md) | `enroll --team` refused as stale, but had enrolled the key | open (cost) |
| [5055](bug-5055-no-teammate-is-left-to-meet.md) | "No teammate is left to meet" while the whole team lacked the news | open (stall) |
| [5100](bug-5100-a-key-guards-its-own-successor.md) | The key that a request gave up was taken as its guardian | fixed |
| [5101](bug-5101-a-second-sponsor-takes-a-revoked-guardian.md) | A second sponsor took a guardian that it knew to be revoked | fixed |
| [5102](bug-5102-one-guardian-stops-a-batch.md) | One fallen guardian stopped a whole batch after its rosters were signed | fixed |
| [5103](bug-5103-a-handover-ignores-an-awaited-roster.md) | A handover was called complete while a roster of the leaver was awaited | fixed |
| [5104](bug-5104-a-failed-move-loses-its-subkeys-revocations.md) | After a move failed on a full disk, the next request lacked the subkeys' revocations | open (wrong yes) |
| [5105](bug-5105-a-provisioning-forgets-a-compaction.md) | A provisioned store forgot that it had been compacted | fixed |
| [5260](bug-5260-a-remnant-after-a-failed-read.md) | The judge took a remnant for a lost fact | fixed |
| [5261](bug-5261-doubted-keys-are-read-at-every-step.md) | A meeting looked up the doubted keys at every step | fixed |
| [5262](bug-5262-the-status-misses-a-team-below-a-lacked-admin.md) | The status can miss a refusal below an admin that a witness lacks | fixed |
| [5263](bug-5263-a-refusal-outlasts-the-sweeps.md) | A refusal about one team outlasts the last meetings | fixed |
| [5290](bug-5290-a-bound-that-left-no-gap.md) | A list of replaced keys was called complete after it had stopped at a bound | fixed |
| [5291](bug-5291-a-true-warning-failed-a-test.md) | Seed 7 of `test_every_reading.py` failed on a true reply | fixed |
| [5320](bug-5320-a-backlog-of-few-long-facts.md) | A removal waited behind a backlog of a few long facts | fixed |
| [5370](bug-5370-an-older-peer-may-ask-sixteen-questions.md) | A peer without feature bit 7 could have 16 questions open | fixed |
| [5400](bug-5400-the-checker-blamed-a-heard-orphan.md) | The checker blamed a device for a revocation that it had heard by datagram | fixed |
| [5401](bug-5401-the-checker-blamed-a-due-refusal.md) | The checker blamed a refusal about a team whose roster the witness had lost | fixed |
| [5402](bug-5402-the-checkers-operator-missed-a-warning.md) | The checker's operator missed a warning, so its fleet never settled | fixed |
| [5403](bug-5403-refusals-that-the-judges-cannot-explain.md) | Refusals for want of room that the judges cannot explain | fixed |
| [5420](bug-5420-a-second-burst-undid-the-first-take-up.md) | A second burst of late facts left the first one's subtree unsettled at the caller | fixed |
| [5440](bug-5440-a-fallen-team-holds-up-the-radio.md) | After a team falls, another team's orphan waits for the radio | fixed |
| [5460](bug-5460-a-flag-for-a-member-whom-nobody-dropped.md) | `status` said that an admin had dropped a member whom nobody had dropped | fixed |
| [5461](bug-5461-the-judge-of-a-fallen-guardian.md) | The checker would have failed a true refusal of a guardian on a full disk | fixed |
| [5480](bug-5480-a-thief-stalls-exports.md) | A thief's made-up earlier keys stalled exports | fixed |
| [5500](bug-5500-a-repair-kept-unsynced-records.md) | A repair kept records that it had not synced | fixed |
| [5501](bug-5501-a-torn-commit-in-an-old-store.md) | An old store's first commit passed for damage if it was torn | fixed |
| [5502](bug-5502-a-store-that-is-renamed-and-comes-back.md) | A store that is renamed, and comes back after another, still counts as current | fixed |
| [5503](bug-5503-a-former-card-after-a-provisioning.md) | A former second folder makes a moved store pass for an old one | fixed |
| [5504](bug-5504-one-bit-in-the-only-working-folder.md) | One flipped bit costs a revocation while the store's disk takes no write | fixed |
| [5520](bug-5520-a-roster-below-two-declined-admins.md) | A roster below two declined admins is not awaited | fixed |
| [5540](bug-5540-pieces-make-a-span-overdue.md) | The pieces of a thief's huge fact made honest facts overdue | fixed |
| [5541](bug-5541-a-long-roster-overtakes-nothing.md) | A removal by a long roster overtakes no backlog | fixed |
| [6000](bug-6000-held-back-removals-are-passed-over.md) | A full disk passed over the removals that a peer had held back | fixed |
| [6100](bug-6100-backups-on-ios.md) | On iOS the folders were in backups, and yet counted as never restored | fixed |
| [6101](bug-6101-a-btrfs-rollback.md) | A Btrfs rollback went unnoticed | fixed |
| [6200](bug-6200-a-large-team-makes-long-meetings.md) | A large team that was enrolled from above makes a partial device's meetings long | fixed. |
| [6201](bug-6201-a-full-disk-refuses-every-key.md) | A full disk refused every key, with a cure that could not work | fixed |
| [6202](bug-6202-a-kill-at-rest-on-a-full-disk.md) | On a full disk, a kill at rest stopped the answers | fixed |
| [6203](bug-6203-an-export-on-an-overlay.md) | On an overlay, an export used up the reserve | fixed |
| [6204](bug-6204-a-large-team-made-a-phone-keep-the-network.md) | A root's 25th device in a team made a phone keep the whole network | fixed |
| [6300](bug-6300-an-edit-above-a-conflict.md) | An edit above a conflict signs a list that was not agreed | fixed |
| [6311](bug-6311-a-whole-device-ignores-a-full-witness.md) | A whole device that is behind ignores its witness's word that a subtree is full | fixed |
| [6400](bug-6400-an-honest-list-is-too-long.md) | An honest follower lists more ids than its leader takes | fixed |
| [6500](bug-6500-a-woken-device-waits.md) | A device that had slept sat out the rest of its pause | fixed |
| [6501](bug-6501-a-frame-is-longer-than-its-setting.md) | A radio's frames were 16 bytes longer than `kiss_max_bytes` | fixed |
| [6502](bug-6502-repeats-go-into-a-dead-connection.md) | A revocation's early repeats went into a dead connection | fixed |
| [6503](bug-6503-an-overflow-refuses-honest-members.md) | A bulletin that overflowed refused an admin's honest members | fixed |
| [6504](bug-6504-a-crowded-teams-newcomers-wait.md) | In a crowded team, a new member waits for the next bulletin, and a subkey gets no date | open (stall) |
| [6600](bug-6600-the-console-signs-a-roster-unasked.md) | The console signs a roster for a region, unasked | fixed |
| [6601](bug-6601-a-flag-outlasts-the-rescue.md) | A flag outlasts the rescue that decides it, and `roster conflicts` omits it | fixed |
| [6602](bug-6602-cut-off-teams-vanish-from-the-fleet.md) | A team that is cut off vanishes from the fleet, and other false figures | fixed |
| [6603](bug-6603-a-device-claims-answers-that-it-refuses.md) | A device says that it answers for a team about which it refuses | fixed |
| [6604](bug-6604-the-carrier-is-yet-to-meet.md) | The driver who brought a revocation is "yet to meet" | fixed |
| [6605](bug-6605-commands-state-what-is-not-so.md) | Five commands state what is not so | fixed |
| [6606](bug-6606-the-console-misnames-what-happened.md) | The console misnames what has happened | fixed |
| [6607](bug-6607-a-photographed-console-code.md) | A photograph of the console's code gives an admin's powers | fixed |
| [6700](bug-6700-open-connections-outlive-a-revocation.md) | Open TLS and SSH connections outlived a revocation | fixed |
| [6900](bug-6900-a-failed-import-passes-over-removals.md) | An import on a failing disk passed over the removals in the rest of the bundle | fixed |
| [6901](bug-6901-an-old-copy-of-the-gap.md) | An old copy of the gap hid a later carrier | fixed |
| [6902](bug-6902-one-word-ends-two-refusals.md) | The cure for a lasting wait also closed the gap | fixed |
| [6903](bug-6903-a-restored-store-forgets-removals.md) | A restored or wiped store allows the members that it had seen removed | fixed |
| [6904](bug-6904-no-file-for-the-gap.md) | A disk on which no file can be made forgets the gap at a kill | fixed |
| [6906](bug-6906-a-gaps-files-keep-the-bar-out.md) | A gap's empty files kept the second folder's bar out | fixed |
| [6907](bug-6907-two-cases-that-the-gap-misses.md) | Two cases that the gap misses | fixed |
| [7000](bug-7000-a-hook-with-the-wrong-folder.md) | An SSH hook with the wrong folder let a login in, and never ended it | fixed |
| [7100](bug-7100-an-upgraded-radio-sends-256-bytes.md) | An upgraded device could still send frames of 256 bytes | fixed |
| [7101](bug-7101-a-sleep-during-a-try.md) | A sleep that began during a try was not noticed | fixed |
| [7102](bug-7102-an-earlier-depot-resends-the-network.md) | A depot of release 0.2.0 sends a phone the network in every meeting | open (cost) |
| [7103](bug-7103-a-single-datagram-needlessly-short.md) | A single datagram was short although the whole revocation would have fitted | fixed |
| [7104](bug-7104-later-witnesses-push-out-a-roots-word.md) | Later witnesses pushed out a root's word that a region is full | fixed |
| [7105](bug-7105-a-restart-forgets-that-a-region-is-full.md) | A restart makes a partial device forget that its region is full | fixed |
| [7200](bug-7200-a-thiefs-flood-under-a-root.md) | A thief's revocations stop all answers at a gate that a root calls | fixed |
| [7201](bug-7201-keys-below-a-carrier-that-are-not-named.md) | A cut meeting leaves a yes for keys that the carrier itself has revoked | open (wrong yes) |
| [7202](bug-7202-long-removals-in-the-same-region.md) | A thief's long removals delay a removal in its region | fixed |
| [7300](bug-7300-a-full-disk-makes-a-false-hole.md) | A full disk after a repair or a provisioning opened the gap | fixed |
| [7301](bug-7301-the-status-misses-a-witnesss-gap.md) | The status misses a refusal that a witness's gap causes | fixed |
| [7900](bug-7900-twenty-bridges-hide-the-wifi.md) | A laptop with 20 container bridges found no peers, and said that it was finding | fixed |
| [7901](bug-7901-a-path-drops-large-packets.md) | Where large packets vanished, a device stayed stale and blamed a busy peer | fixed |
| [8100](bug-8100-thieves-who-enroll-in-advance-slow-revocations.md) | Many thieves who enroll their keys in advance still slow revocations | open (stall) |
| [8101](bug-8101-a-tally-calls-for-revocations-that-are-cut-off.md) | A tally called for revocations that are cut off | fixed |
| [8102](bug-8102-filling-the-crowds-broke-old-stores.md) | Filling the list of crowds made old stores look damaged | fixed |
| [8300](bug-8300-the-status-misses-a-refusal-in-mid-meeting.md) | In mid-meeting a team was refused while the status said that all is answered | fixed |
| [8700](bug-8700-a-wipe-and-a-move-forget-removals.md) | A wipe and a move of the second folder forget removals | fixed |
| [8701](bug-8701-a-lost-file-of-names-and-a-wipe.md) | A wipe forgets removals if the file with the rosters' names is lost too | fixed |
| [8900](bug-8900-a-thief-makes-a-crowd-queue.md) | A thief can make a depot serve a crowd at one caller a second | open (stall) |
| [8901](bug-8901-a-team-word-outlives-its-witnesss-later-word.md) | A team word outlived what its witness said later | fixed |
| [8902](bug-8902-a-full-subtree-stops-teams-with-many-admins.md) | A subtree that is full at the witness stopped every team with over 256 admins | fixed |
| [8903](bug-8903-a-phone-that-is-dialed-asks-span-by-span.md) | A partial phone that is dialed can spend its whole timeout on questions | fixed. |
| [9000](bug-9000-a-partial-device-fetches-from-a-full-subtree.md) | A partial device fetches other scopes' revoked subkeys from a full subtree | fixed |
| [9400](bug-9400-a-second-sketch-shares-the-link-with-a-push.md) | Beside a flood, the taker's second sketch shares the link with the revocations that it lacks | fixed. |
| [9600](bug-9600-a-worker-drops-facts-and-answers-go-on.md) | A worker dropped facts unread, and old agreements went on answering | fixed |
| [9601](bug-9601-three-seeds-that-the-judges-misread.md) | Three seeds in which the simulator blames a due refusal | fixed, in the judges. Three seeds of the simulator failed over refusals that were due. No answer was wrong. |
| [9900](bug-9900-an-old-depot-keeps-a-removal-to-itself.md) | A depot of release 0.2.0 keeps another region's removal to itself | open (wrong yes) |
| [9901](bug-9901-a-wait-for-the-whole-tree-stopped-nothing.md) | A wait for revocations in the whole tree stopped nothing | fixed. A device that awaited revocations below several roots could say yes for those keys, and its status showed no wait. |
| [9902](bug-9902-an-alarm-after-a-damaged-manifest.md) | A damaged manifest raised the alarm for lost revocations | fixed in the judge. The product was right. |
| [10000](bug-10000-a-thief-poses-as-an-old-peer.md) | A stolen key that poses as release 0.2.0 stops a partial device's answers about other scopes | open (stall) |
| [10001](bug-10001-a-removal-below-a-conflict.md) | A removal below a conflict does not cross a partial device | fixed. [Bug 11600](bug-11600-a-removal-whose-holder-never-sees-the-conflict.md) is what remains. |
| [10400](bug-10400-a-summary-fits-every-head.md) | The summary of the roster names fitted every head | fixed. |
| [10401](bug-10401-provision-advises-a-confirmed-device.md) | `provision` asks for a confirmed device's snapshot when it has just been given one | open (cost) |
| [10402](bug-10402-one-message-below-a-revoked-key.md) | One message of facts below a revoked key can leave after the revocation | open (cost) |
| [10403](bug-10403-a-meeting-with-a-busy-phone-leaves-admins-unsettled.md) | A depot of release 0.2.0 reports unsettled admins after it has dialed an unconfirmed phone | open (stall) |
| [10404](bug-10404-a-wiped-device-reads-much-in-an-idle-meeting.md) | A wiped device made 10,836 reads in a meeting that moved nothing | open (cost) |
| [10800](bug-10800-heads-take-every-short-meeting.md) | Heads take every short meeting of a device that cannot answer yet | fixed before any release. A device that could not answer about all teams compared heads ahead of other facts in every meeting. If those were too short for that, it caught up far more slowly or not at all. |
| [10801](bug-10801-a-wait-that-was-never-written.md) | A wait for a whole witness is lost with the manifest | fixed. |
| [10802](bug-10802-history-ahead-of-the-members.md) | A partial device that dials drops history that it is about to keep | fixed. |
| [10901](bug-10901-many-reads-before-a-byte-has-come.md) | A meeting made 1,253 reads before a byte had come | fixed. |
| [10902](bug-10902-a-basis-depends-on-the-order.md) | The basis of an edit depended on the order in which a conflict had come | fixed. |
| [10903](bug-10903-an-empty-file-of-roster-names.md) | A wipe before the first commit stopped the answers about teams | fixed. |
| [11000](bug-11000-a-question-overlaps-a-removal.md) | A question that overlapped the arrival of a removal got a yes | fixed. |
| [11001](bug-11001-a-snapshot-overlaps-a-removal.md) | A snapshot that lacked a missed removal was attested | fixed. |
| [11002](bug-11002-own-revocation-ahead-of-its-commit.md) | A device that knew itself to be revoked said yes while an import committed | fixed. |
| [11003](bug-11003-a-revoked-key-is-called-not-on-the-roster.md) | A revoked key was denied as not on the roster while an import committed | fixed. |
| [11004](bug-11004-no-event-for-a-declined-revocation.md) | A revocation that the disk declined caused no event | fixed. |
| [11005](bug-11005-must-disconnect-waits-for-an-import.md) | Events and `must-disconnect` waited for the commit of an import | fixed. |
| [11006](bug-11006-a-frozen-disk-says-yes.md) | A device whose disk was frozen allowed a key whose revocation it had received | fixed. |
| [11007](bug-11007-a-deputy-voids-a-warning.md) | A second sponsor voided the warning of a cut meeting | fixed. |
| [11008](bug-11008-the-iroh-example-deletes-records.md) | The iroh example deleted the records whose names began with the name that was set | fixed. |
| [11009](bug-11009-the-iroh-example-hangs-on-a-backlog.md) | The iroh example hung when over about 320 records arrived in one sync | fixed. |
| [11010](bug-11010-a-killed-late-copy-lets-a-removed-member-in.md) | A kill during `handover recover` let a removed member in | fixed. |
| [11011](bug-11011-a-restored-admin-undoes-her-own-removal.md) | After a restore, `handover recover` undid the admin's own removal | fixed. |
| [11012](bug-11012-a-busy-store-takes-itself-for-an-old-copy.md) | Beside a failing second disk, a busy store believed that it had lost facts | fixed. |
| [11013](bug-11013-a-removal-that-a-full-subtree-declined-is-given-up.md) | A removal that a full subtree has declined is given up after a period | fixed. |
| [11014](bug-11014-every-device-of-a-lab-fleet-has-a-gap.md) | Every device of a lab's fleet began with a gap | fixed. |
| [11015](bug-11015-phones-allow-removed-members-behind-an-old-depot.md) | Upgraded phones allow removed members behind a depot of 0.3.0 | fixed. |
| [11016](bug-11016-phones-allow-where-only-the-depot-cannot-list.md) | A phone allows removed members where only the depot cannot list the teams | fixed. |
| [11017](bug-11017-a-handover-that-comes-with-the-revocation.md) | A handover that comes with the revocation ends the wait for a whole witness | fixed. |
| [11018](bug-11018-a-raised-region-stays-refused-for-a-period.md) | A raised region stays refused for a period | fixed. |
| [11019](bug-11019-recipients-on-a-new-or-compacted-phone.md) | `recipients` refuses a kept team on a new or compacted phone | fixed. |
| [11020](bug-11020-a-deleted-ballast-grows-back-at-once.md) | A deleted ballast grows back into the last free block | fixed. |
| [11021](bug-11021-a-thawed-disk-says-yes-before-the-revocation.md) | A device says yes at the thaw of its disk, before it has read the revocation | fixed. |
| [11022](bug-11022-a-stand-in-marker-treats-an-admin-as-revoked.md) | A stand-in marker treats an honest admin as revoked | open (wrong answer) |
| [11023](bug-11023-a-start-of-the-previous-release-ends-a-quiet-wait.md) | One start of release 0.3.0 ends the wait for a lost roster | fixed. |
| [11024](bug-11024-a-provisioning-on-failing-disks-opens-the-gap.md) | A provisioning during which both disks fail leaves the gap open | fixed. |
| [11025](bug-11025-a-handover-keeps-a-quiet-wait-alive.md) | A handover keeps the wait for a lost roster alive | fixed. |
| [11026](bug-11026-a-refusal-names-a-declined-revocation.md) | A refusal names a declined revocation that the judge cannot explain | fixed. |
| [11100](bug-11100-a-failed-read-drops-a-removal.md) | A failed read dropped a verified removal without a trace | fixed. |
| [11101](bug-11101-an-unsaved-list-is-forgotten.md) | A restart forgot a removal that a full disk had declined in an import | fixed. |
| [11102](bug-11102-a-gap-whose-cure-does-not-work.md) | The gap outlasted its cure after a restart, or after an import of several parts | fixed. |
| [11103](bug-11103-an-interrupted-repeat-closes-the-gap.md) | An interrupted repeat of an import closed the gap | fixed. |
| [11104](bug-11104-a-damaged-list-counts-as-empty.md) | A damaged list of awaited facts counted as empty | fixed. |
| [11105](bug-11105-a-phone-drops-a-removal-ahead-of-its-signer.md) | A partial device dropped another scope's removal that its operator handed in | fixed. |
| [11106](bug-11106-a-full-region-passes-over-removals.md) | After a full region's raise, a device allowed removed members | fixed. |
| [11107](bug-11107-a-witness-vouches-beyond-64-rosters.md) | A witness that awaited over 64 rosters vouched for the others | fixed. |
| [11108](bug-11108-a-wiped-phone-awaits-a-former-head.md) | A wiped phone waited for a roster that no meeting brings | fixed. |
| [11109](bug-11109-false-words-after-a-wipe.md) | After a wipe, `fact_awaited` blamed a lack of room or damage | fixed. |
| [11110](bug-11110-an-unnamed-removal-is-given-up.md) | A removal that the device cannot name is given up after a period | open (wrong yes) |
| [11111](bug-11111-a-raise-leaves-new-keys-refused.md) | After a raise, a full team's new keys stay refused for a period | open (stall) |
| [11200](bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md) | A second folder in a Btrfs subvolume misses revocations and removals | fixed. |
| [11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md) | With one Btrfs snapshot a full disk takes no revocation, and a restart forgets them | fixed. |
| [11202](bug-11202-a-sparse-restore-leaves-no-room.md) | After a sparse restore, a full disk loses revocations | fixed. |
| [11203](bug-11203-names-that-cannot-be-read-count-as-none.md) | A file of names that cannot be opened counts as whole and empty | fixed. |
| [11204](bug-11204-a-store-that-is-put-back-forgets-removals.md) | A store that is put back after another copy has run forgets removals | fixed. |
| [11205](bug-11205-provision-stands-in-for-lost-names.md) | `provision` takes lost names of rosters for checked | fixed. |
| [11206](bug-11206-declare-current-passes-after-provision.md) | After `provision`, `declare-current` passes on a store that has lost facts | fixed. |
| [11207](bug-11207-a-large-snapshot-opens-the-gap.md) | A new device that is filled from a large snapshot refuses every team for a day | fixed. |
| [11208](bug-11208-going-back-and-upgrading-again.md) | Going back to 0.2.0 with an older export, and upgrading again, forgets a removal | fixed. |
| [11209](bug-11209-compact-deadlocks-with-a-commit.md) | `compact` deadlocks with a commit if `store/paired` is missing | fixed. |
| [11210](bug-11210-the-ballast-takes-a-whole-quota.md) | The ballast takes all of a quota, or every free inode | fixed. |
| [11211](bug-11211-the-folders-own-files-get-no-ballast.md) | The device's own small files get no room from the ballast | fixed. |
| [11212](bug-11212-a-move-keeps-one-file-of-names.md) | A move of the second copy keeps only one folder's names of rosters | fixed. |
| [11213](bug-11213-abandon-folder-leaves-no-second-copy.md) | `abandon-folder` leaves the device with no second copy | fixed. |
| [11214](bug-11214-root-fills-an-ext4.md) | If a program of root fills an ext4, the ballast makes no room | open (stall) |
| [11215](bug-11215-a-second-folder-that-makes-no-file.md) | A second folder that takes no write and makes no file misses facts unnoticed | fixed for a folder that can still rename a file. The rest is [bug 12852](bug-12852-a-read-only-second-folder.md). |
| [11300](bug-11300-a-finished-meeting-leaves-heads-behind.md) | A finished meeting leaves heads behind | fixed. |
| [11301](bug-11301-honest-teams-wait-behind-a-thiefs-page.md) | Honest teams wait behind a thief's page of heads | fixed. |
| [11302](bug-11302-phones-vouch-where-heads-passed-them-by.md) | Phones vouch where heads have passed them by | fixed. |
| [11303](bug-11303-a-flood-keeps-phones-from-being-witnesses.md) | A flood keeps new phones from being witnesses | fixed. |
| [11304](bug-11304-a-thief-uses-up-the-list-of-heads.md) | One stolen admin uses up the list of heads | fixed. |
| [11305](bug-11305-a-false-cure-in-a-network-too-large-to-list.md) | A refusal names a false cure in a network that is too large to list | fixed. |
| [11306](bug-11306-each-caller-lists-all-heads-again.md) | Each concurrent caller makes a depot list all heads again | fixed. |
| [11400](bug-11400-revoke-signs-although-its-preview-has-changed.md) | `revoke` signed although what it had shown had changed | fixed. |
| [11401](bug-11401-join-leaves-a-new-subkey-trusted.md) | `join` left a subkey trusted that was enrolled while it asked | fixed. |
| [11402](bug-11402-a-named-version-lets-removed-members-in.md) | `roster sign --version` let removed members back in, with no question | fixed. |
| [11403](bug-11403-enroll-all-takes-another-file.md) | `enroll-all` enrolled a file that no row named, as an admin | fixed. |
| [11404](bug-11404-enroll-all-signs-an-unseen-label.md) | `enroll-all` signed a label that nobody saw | fixed. |
| [11405](bug-11405-revoke-all-skips-keys-above-the-headings.md) | `revoke-all` skipped keys above the headings | fixed. |
| [11406](bug-11406-ditto-marks-hide-a-row.md) | Two ditto marks hid a row from `revoke-all` | fixed. |
| [11407](bug-11407-a-second-column-of-keys.md) | `revoke-all` did not mention a second column of keys | fixed. |
| [11408](bug-11408-one-label-makes-the-list-no-sheet.md) | One label made the program's own list "no sheet" | fixed. |
| [11409](bug-11409-the-urgent-export-lacks-a-subkeys-revocation.md) | The urgent export lacked the revocation of a subkey | fixed. |
| [11410](bug-11410-exports-drop-unstored-revocations.md) | An export dropped unstored revocations in silence | fixed. |
| [11411](bug-11411-a-device-that-is-behind-calls-its-lists-complete.md) | A device that knew that it was behind called its lists complete | fixed. |
| [11412](bug-11412-fleet-misses-a-cut-off-team.md) | `fleet` missed teams that were cut off | fixed. |
| [11413](bug-11413-lists-leave-out-what-is-held.md) | Two lists left out what the device held | fixed. |
| [11414](bug-11414-reach-forgets-after-compact.md) | `reach` forgot every meeting after `compact` | fixed. |
| [11415](bug-11415-the-history-credits-the-wrong-admin.md) | A team's history credited changes to admins who had not made them | fixed. |
| [11416](bug-11416-an-old-daemon-is-called-a-wrong-path.md) | After an upgrade, commands blamed the API | fixed. |
| [11417](bug-11417-one-nickname-too-many.md) | One nickname too many made all nicknames unusable | fixed. |
| [11418](bug-11418-false-statements-about-the-tools.md) | False statements about the tools | fixed. |
| [11419](bug-11419-a-killed-rescue-is-not-finished.md) | A rescue that was killed was not finished by running `enroll` again | open (stall) |
| [11500](bug-11500-two-revocations-at-one-moment.md) | A revocation that had been reported was not stored, if another of its key overtook it | fixed. |
| [11501](bug-11501-the-judge-believed-a-revocations-date.md) | The judge took a revocation's date for the time of its signing | fixed. |
| [11502](bug-11502-the-judge-and-a-cut-survey.md) | The judge let no cut meeting catch a whole device up | fixed. |
| [11503](bug-11503-the-recorder-and-an-unattested-snapshot.md) | The recorder stopped if its witness did not attest a snapshot | fixed. |
| [11504](bug-11504-the-judge-and-a-carrier-that-died.md) | The judge forgot the revocations of a carrier that died before its next listing | fixed. |
| [11510](bug-11510-a-partial-server-keeps-a-cut-off-login.md) | A server with `keep` never ended the login of a cut-off key that it had dropped | fixed. |
| [11511](bug-11511-a-list-of-accounts-switches-the-hook-off.md) | A list of accounts switched the SSH hook off | fixed. |
| [11512](bug-11512-a-login-outlives-its-watcher.md) | An SSH login was never ended once its watcher had died | fixed. |
| [11513](bug-11513-a-command-without-a-terminal.md) | A command without a terminal ran on after its key was revoked | fixed. |
| [11514](bug-11514-the-pam-line-locks-the-operator-out.md) | The documented PAM line locked every account out once the program was gone | fixed. |
| [11520](bug-11520-the-reticulum-adapter-dies-with-rnsd.md) | The Reticulum adapter died when `rnsd` restarted | fixed. |
| [11521](bug-11521-a-meshtastic-node-drops-revocations.md) | A Meshtastic node dropped the revocations, and nothing said so | fixed. |
| [11522](bug-11522-the-api-joins-no-pieces.md) | A client that drove a radio through the API never got a revocation that was sent in pieces | fixed. |
| [11600](bug-11600-a-removal-whose-holder-never-sees-the-conflict.md) | A removal stays behind a partial device that does not see the conflict above it | open (wrong yes) |
| [11700](bug-11700-the-guardians-revocation-cannot-be-finished.md) | The guardians' revocation could not be finished after a cancel or a reload | fixed. |
| [11701](bug-11701-the-page-answers-for-the-device.md) | The console gave answers that the device refused | fixed. |
| [11702](bug-11702-can-answer-for-a-team-without-a-roster.md) | A partial device said that it could answer for a team whose only admin was revoked | fixed. |
| [11703](bug-11703-the-consoles-history-credits-the-wrong-admin.md) | The console's history made claims across missing versions | fixed. |
| [11704](bug-11704-the-fleet-hides-a-team-without-an-admin.md) | The fleet did not say that a team had lost its only admin | fixed. |
| [11705](bug-11705-a-keys-page-knows-only-its-own-scope.md) | A key's page looked only at the team of its scope | fixed. |
| [11706](bug-11706-her-own-roster-is-called-anothers.md) | An admin was told that her own roster was another admin's | fixed. |
| [11707](bug-11707-an-expired-link-works-after-a-sleep.md) | An expired link to the console worked for up to 10 s after a sleep | fixed. |
| [11708](bug-11708-small-slips-of-the-console.md) | Small slips of the console | fixed. |
| [11800](bug-11800-a-deputy-passes-an-awaited-revocation.md) | A second sponsor gave a yes for a key whose revocation was awaited | fixed. |
| [11801](bug-11801-a-leavers-revocation-ends-the-wait-after-an-old-peer.md) | A leaver's revocation ended the wait after a peer that compares no heads | fixed. |
| [11802](bug-11802-a-compaction-blames-the-disk.md) | A compaction beside a meeting made calls fail with "the disk failed" | fixed. |
| [11803](bug-11803-a-chunked-revocation-waits.md) | A small revocation that was posted in chunks waited behind large uploads | fixed. |
| [11804](bug-11804-a-deputy-fills-her-allowance.md) | `deputy accept` filled the deputy's allowance, and stopped the answers about the region | fixed. |
| [11805](bug-11805-recipients-beside-a-cut-off-member.md) | `recipients` was refused on a phone once a listed member was cut off | fixed. |
| [11806](bug-11806-the-iroh-example-holds-back-records-from-a-clock-ahead.md) | The iroh example holds back the records of a device whose clock is ahead | open (stall) |
| [11807](bug-11807-a-leavers-revocation-ends-a-wait.md) | A leaver's revocation ends the wait for revocations in a full subtree below her | fixed. |
| [11808](bug-11808-a-report-is-forgotten-with-its-chain.md) | The report of a revoked key was forgotten once its chain was cut off | fixed. |
| [11900](bug-11900-a-request-panics-without-a-thread.md) | A request to an idle daemon panics if no thread can be started | fixed. |
| [11901](bug-11901-an-audit-panics-without-a-thread.md) | An audit panics if no thread can be started | fixed. |
| [11902](bug-11902-a-phone-does-not-dial-for-a-removal.md) | A partial device does not dial its peers for another scope's removal | fixed. |
| [11903](bug-11903-an-even-backlog-is-taken-for-a-flood.md) | An even backlog is taken for a flood, so history does not wait for the heads | fixed. |
| [11904](bug-11904-heads-start-again-at-the-first-page.md) | Heads start again at the first page in each meeting | fixed. |
| [11905](bug-11905-harmless-rosters-push-removals-off-the-list.md) | Rosters that drop nobody push real removals off the list of the latest | fixed. |
| [11906](bug-11906-a-team-in-conflict-waits-for-the-backlog.md) | A team whose highest version is in conflict waits for the whole backlog | fixed. |
| [11907](bug-11907-turnover-makes-meetings-grow.md) | Ordinary turnover makes the cost of a meeting grow with the store | fixed. |
| [11908](bug-11908-short-meetings-bring-little-of-new-teams.md) | Short meetings bring next to nothing of a few hundred new teams | fixed. |
| [11909](bug-11909-turnover-overflows-a-bulletin.md) | A large region's turnover overflows its bulletin | fixed up to eight revocations for each of 1,000 teams. The rest is [bug 12801](bug-12801-turnover-beyond-one-fact.md). |
| [11910](bug-11910-three-floods-cut-a-meeting.md) | Beside three admins' floods, a meeting is cut before its honest facts have crossed | open (stall) |
| [11911](bug-11911-full-thieves-cut-a-short-meeting.md) | Beside thieves who have filled their allowances, a few short meetings are cut | open (stall) |
| [11912](bug-11912-a-sample-hides-a-held-back-removal.md) | A peer can hold back a removal from a full subtree unnoticed | fixed. |
| [11913](bug-11913-awaited-revocations-are-lost-with-their-list.md) | Awaited revocations are forgotten if their list is lost | fixed. |
| [11914](bug-11914-a-revoked-signers-revocation-is-not-listed.md) | `list revocations` leaves out a revoked signer's revocation of an unknown key | open (cost) |
| [11915](bug-11915-reach-forgets-after-a-repair.md) | `reach` can still forget meetings | open (cost) |
| [11916](bug-11916-a-snapshot-leaves-little-ballast.md) | Beside a snapshot, the ballast gives only 4 MiB | open (stall) |
| [11917](bug-11917-hear-datagram-joins-no-pieces.md) | `hear_datagram` of the library and the bindings joins no pieces | open (stall) |
| [11918](bug-11918-following-checks-no-room.md) | Devices that follow a deputy check no room | open (stall) |
| [11919](bug-11919-a-phone-awaits-a-replaced-roster.md) | A phone awaits a roster that it had no room for, although a higher one has come | fixed. |
| [12000](bug-12000-a-wait-for-held-back-rosters-stopped-every-root.md) | A wait for held-back rosters could stop the teams below every root | fixed. |
| [12100](bug-12100-a-second-enroll-lists-a-removed-device.md) | A second `enroll` listed a device that an admin had left out | fixed. |
| [12101](bug-12101-a-named-version-collides-with-a-lost-roster.md) | `roster sign --version` asked nothing about a roster that was known to be lost | fixed. |
| [12102](bug-12102-an-older-snapshot-ends-honest-logins.md) | A provision from an older snapshot ended honest logins | fixed for a snapshot that is verified, as one from a stick is. |
| [12103](bug-12103-revoke-all-refuses-a-note-of-two-lines.md) | `revoke-all` refused the program's own list with a note of two lines | fixed. |
| [12104](bug-12104-revoke-all-hides-a-second-change.md) | `revoke-all` did not tell of a second change | fixed. |
| [12105](bug-12105-made-up-teams-hide-cut-off-teams.md) | A stolen admin's made-up teams hid cut-off teams from `fleet` | fixed. |
| [12106](bug-12106-list-devices-reads-every-team.md) | `list devices --scope` reads the teams of every region | open (cost) |
| [12200](bug-12200-the-leader-does-not-hear-of-a-solved-flood.md) | The leader does not hear of a flood that the follower has solved around | fixed. |
| [12201](bug-12201-known-keys-that-a-carrier-calls-a-flood-cross-late.md) | Revocations inside what a carrier calls a flood cross late | open (cost) |
| [12250](bug-12250-a-test-of-heads-could-hang.md) | A test of many callers could hang for ever | fixed. |
| [12300](bug-12300-turnover-makes-meetings-grow.md) | Ordinary turnover made the cost of a meeting grow with the store | fixed. |
| [12301](bug-12301-a-change-still-costs-a-round.md) | After years of turnover, any new fact still costs two devices a round of names | open (stall) |
| [12302](bug-12302-a-frozen-disk-stops-meetings-at-the-cache.md) | On a frozen disk, one idle meeting stopped all later meetings | fixed. |
| [12350](bug-12350-a-hundred-callers-are-cut-for-memory.md) | A depot cut honest callers for memory when about 100 called at once | fixed. |
| [12400](bug-12400-a-witness-that-lacks-what-a-cut-list-held-back.md) | A later witness lacks the removal that a peer could not list | open (wrong yes) |
| [12401](bug-12401-a-thiefs-wait-outlasts-her-revocation.md) | A thief's wait joins an honest peer's, and outlasts her revocation | fixed. |
| [12402](bug-12402-a-phone-gives-up-pages-and-goes-on-answering.md) | A phone gives up a peer's pages, and goes on answering there | fixed. |
| [12450](bug-12450-a-lost-list-misses-a-subtree-that-has-room.md) | A lost list of awaited revocations, after a subtree has got room without a raise | open (wrong yes) |
| [12451](bug-12451-a-held-back-removal-that-no-comparison-finds.md) | A held-back removal that the comparison of heads does not find | open (wrong yes) |
| [12452](bug-12452-a-wait-ends-with-its-carrier.md) | After a handover, a wait for revocations ends if its carrier is gone too | fixed. What is left is a part of [bug 3](bug-03-tight-disks-and-crowds.md). |
| [12453](bug-12453-a-full-disk-pushes-out-a-declined-removal.md) | After a restart, a full disk pushed a declined removal out of the list without a trace | fixed. |
| [12550](bug-12550-short-meetings-bring-nothing-of-new-teams.md) | Short meetings bring next to nothing of a few hundred new teams | fixed. |
| [12551](bug-12551-a-false-alarm-after-a-second-folder-missed-revocations.md) | A false alarm after a second folder has missed revocations | fixed. |
| [12552](bug-12552-a-test-starts-before-its-program-is-built.md) | A test starts before the program that it runs is built | fixed. |
| [12553](bug-12553-a-caller-that-steps-back-hands-over-less.md) | In a crowd, a caller that steps back hands over less | open (stall) |
| [12554](bug-12554-a-removal-two-levels-below-a-declined-admin.md) | A removal two levels below a declined admin leaves no trace | fixed. |
| [12555](bug-12555-a-regions-wait-runs-out-while-a-team-is-full.md) | A region's wait runs out while one of its teams is still full | fixed. |
| [12556](bug-12556-an-announcement-tries-every-long-revocation.md) | An announcement tries every revocation that is too long for it | fixed. |
| [12557](bug-12557-a-wait-that-the-simulator-cannot-explain.md) | A wait about a key that the simulator cannot explain | fixed in the judge. The product was right. |
| [12558](bug-12558-an-event-is-skipped-in-the-real-run.md) | The judge took a revocation that was told early for a skipped event | fixed. |
| [12559](bug-12559-a-new-device-is-only-partly-stale-after-its-witness-is-cut-off.md) | The judge took a status that disowns the witness for an answer | fixed. |
| [12600](bug-12600-an-old-revocation-stays-on-a-partial-carrier.md) | An old revocation of another scope's subkey can stay on a partial carrier | open (wrong yes) |
| [12601](bug-12601-a-phone-keeps-a-revocation-of-its-surplus.md) | A phone does not pass on the revocation of a subkey that it once kept | fixed. |
| [12602](bug-12602-each-meeting-lists-all-dead-keys.md) | Each meeting listed all dead keys for itself, at 100 bytes a key | fixed. |
| [12620](bug-12620-a-restarted-depot-stalls-on-its-dead-keys.md) | A restarted depot stalled on its dead keys | fixed. |
| [12621](bug-12621-a-crowd-is-cut-for-the-cross-checks-memory.md) | Honest meetings were cut for the cross-check's memory | fixed. |
| [12622](bug-12622-the-cross-check-makes-first-meetings-larger.md) | The cross-check makes a phone's first meeting with each peer larger | open (cost) |
| [12650](bug-12650-a-late-handover-ends-a-lasting-wait.md) | A late handover, or a liar, ended the wait for verified revocations | fixed. |
| [12651](bug-12651-shared-keys-cross-in-every-meeting.md) | Revoked keys with two sponsors crossed in every meeting | fixed. It was bred by [the search for keys](../decisions/searching-for-keys.md), and was never released. |
| [12670](bug-12670-a-wiped-carrier-ends-a-wait.md) | A wiped carrier ended the wait for revocations that it still held | fixed. It was bred by [the search for keys](../decisions/searching-for-keys.md), and was never released. |
| [12671](bug-12671-a-sponsors-new-keys-stay-refused.md) | A sponsor's new keys stay refused after all her revocations have come | open (stop) |
| [12672](bug-12672-an-early-cut-refuses-all-below-a-root.md) | An early cut with a root refuses every key below her | open (stall) |
| [12700](bug-12700-nobody-steps-back-after-a-standstill.md) | After one slow second, no caller of a crowd steps back | fixed. |
| [12701](bug-12701-history-and-heads-wait-for-each-other.md) | History and heads wait for each other | fixed. |
| [12750](bug-12750-a-member-who-comes-behind-the-summary.md) | A phone reports a new member's subtree as unsettled after a meeting with an equal phone | fixed. |
| [12800](bug-12800-a-new-disk-forgets-a-removal.md) | A device with a new disk forgets a removal | limit C |
| [12801](bug-12801-turnover-beyond-one-fact.md) | A region's turnover beyond one fact still overflows its bulletin | open (stall) |
| [12802](bug-12802-decoys-that-arrive-first.md) | Decoys that arrive first hide a device's earlier key | open (wrong yes) |
| [12803](bug-12803-a-conflict-in-the-backlog-is-not-flagged.md) | A conflict below the roster in force is not flagged until the backlog has crossed | open (wrong answer) |
| [12850](bug-12850-a-rescue-after-a-restore-lists-a-removed-member.md) | After a restore, a rescue gave a removed member his place back | fixed. |
| [12851](bug-12851-even-if-stale-edits-over-a-lost-removal.md) | `--even-if-stale` signed over a removal that the device knew it had lost | fixed. |
| [12852](bug-12852-a-read-only-second-folder.md) | A second folder that takes no change at all misses facts unnoticed | open (wrong yes) |
| [12853](bug-12853-a-needless-alarm-before-catching-up.md) | A store that had not caught up raised the alarm for revocations that it still had | fixed if the note is made while the store has not caught up. |
| [12854](bug-12854-a-hidden-revocation-before-the-rewrite.md) | A planned flip hides a revocation until an old log is rewritten | open (old data) |
| [12900](bug-12900-enrollments-follow-without-their-rosters.md) | An admin followed a handover with her enrollments, but not her rosters | fixed. |
| [12901](bug-12901-a-recovery-passes-over-a-cut-off-removal.md) | `handover recover` let a removed member in without asking | fixed. |
| [12902](bug-12902-a-cut-meeting-ends-honest-logins.md) | After a provision, a cut meeting ended honest logins | fixed. |
| [12903](bug-12903-a-compaction-holds-every-revocation.md) | `compact` held every revocation in memory | fixed. |
| [12904](bug-12904-a-start-after-years-of-turnover.md) | After years of turnover, each start stalls `status` and meetings | open (stall) |
| [12905](bug-12905-a-repair-slows-down.md) | A repair slows down as it goes | open (cost) |
| [12906](bug-12906-a-phone-vouches-for-a-region-that-it-was-told-is-full.md) | A phone is a witness for a region that it was told is full | fixed. |
| [12907](bug-12907-a-thief-takes-a-quarter-of-a-roots-bulletin.md) | One stolen admin crowded other regions out of a root's bulletin | fixed. |
| [12908](bug-12908-a-new-second-folder-never-gets-the-wait.md) | A second folder that was made anew never got a phone's wait | fixed. |
| [12909](bug-12909-enroll-says-that-nothing-was-signed.md) | `enroll --team` said that nothing was signed, after it had enrolled the key | fixed. |
| [12910](bug-12910-three-chance-failures-of-the-real-run.md) | The real run's judges raised three false alarms | fixed. |
| [12911](bug-12911-a-phone-refuses-one-team-after-a-finished-meeting.md) | A phone refuses one team just after a finished meeting | fixed. |
| [12912](bug-12912-four-new-seeds-fail.md) | Four new seeds of the simulator fail, each for a refusal | fixed in the judges. The product was right in each, except where a row names an open bug. |
| [12913](bug-12913-a-revocation-may-be-missing-after-a-compaction.md) | A compaction drops a notice, and lists no revocation in its place | fixed. |
| [12920](bug-12920-a-long-meeting-ends-in-a-slow-search.md) | A long meeting of revoked subkeys ended in a slow search | fixed. |
| [12921](bug-12921-a-starved-depot-cuts-short-meetings.md) | A depot that is short of processor time cuts a crowd's short meetings | open (stall) |
| [12950](bug-12950-a-stalled-meeting-passes-for-finished.md) | A meeting that stalls with a few subtrees left passes for a finished one | fixed. |
| [12951](bug-12951-the-simulator-counted-no-time-for-names.md) | The simulator took the time that names had earned for a hang | fixed. |
| [12952](bug-12952-skipped-tests-counted-as-passed.md) | The suite counted skipped tests as passed, and could skip one file by chance | fixed. |
| [13000](bug-13000-the-judge-and-a-signer-whose-key-is-in-doubt.md) | The judge rejects a rightful refusal to sign | fixed. |
| [13001](bug-13001-the-judge-and-a-partial-witness-for-heads.md) | The judge takes every partial witness for a witness of other scopes' teams | fixed. |
| [13002](bug-13002-a-start-leaves-the-list-of-awaited-facts-damaged.md) | A start does not mend one copy of the list of awaited facts | fixed. |
| [13003](bug-13003-the-judge-and-a-compacted-signer.md) | The judge forgets that a compaction can drop a signer's enrollment | fixed. |
| [13050](bug-13050-the-cure-for-a-name-closes-the-gap.md) | The cure for a revoked key's name also closed the gap | fixed. |
| [13051](bug-13051-a-small-log-gives-back-its-records.md) | A very small write-ahead log gave its records back with its zeros | fixed. |
| [13150](bug-13150-a-phone-never-settles-with-a-depot-of-0-2-0.md) | A phone never settled its own team with a depot of release 0.2.0 | fixed. |
| [13200](bug-13200-waiting-is-timed-as-computing.md) | The daemon's timing calls a wait for a core computing | fixed. |
| [13201](bug-13201-a-cold-start-waits-for-each-roster.md) | A cold start waits for the version before each roster | fixed. |
| [13300](bug-13300-a-cure-that-a-phone-cannot-give.md) | The cure for `unconfirmed` did not say what the witness must keep | fixed. |
| [13301](bug-13301-large-pages-of-arrivals-take-no-turn.md) | A crowd of large pages of arrivals held up questions | fixed. |
| [13302](bug-13302-a-petition-for-a-revoked-key.md) | `revoke` said "Not revoked yet" about a revoked key | fixed. |
| [13303](bug-13303-a-restore-brings-back-a-dead-pointer.md) | A restore brings back the pointer to a deleted second folder | open (stop) |
| [13304](bug-13304-unread-replies-were-not-counted.md) | The bound on unread replies did not hold | fixed. |
| [13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md) | A lost removal was given up behind a higher version | fixed, while the list has room. The rest is [bug 13309](bug-13309-an-outranked-removal-makes-way.md). |
| [13306](bug-13306-a-rival-of-a-lost-roster-answers.md) | A rival of a lost roster came into force, unflagged | fixed. |
| [13307](bug-13307-a-phone-awaits-a-twin.md) | A phone waited for good for a roster whose twin it held | fixed. It was bred by the fix of [bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md), and was in no release. |
| [13308](bug-13308-outranked-entries-push-out-a-removal.md) | Outranked entries pushed a new removal out of the list | fixed. It was bred by the fix of [bug 13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md), and was in no release. |
| [13309](bug-13309-an-outranked-removal-makes-way.md) | An outranked removal makes way in a full list | open (wrong yes) |
| [13310](bug-13310-a-retry-in-another-batch.md) | After a failed import, only the very same batch ended the refusal | fixed. |
| [13311](bug-13311-a-cosignature-outlives-its-plan.md) | A valid quorum was refused once a compaction had dropped the plan's enrollment | fixed. |
| [13312](bug-13312-a-watcher-missed-a-second-damage.md) | A watcher did not report the end of some damage, nor the next damage | fixed. |
| [13313](bug-13313-event-streams-hold-every-place.md) | Event streams can take every connection of the local API | open (stall) |
| [13314](bug-13314-stalled-followers-hold-up-a-revoke.md) | Followers that stopped reading held up `revoke` and `status` | fixed. It was bred by the fix of [bug 13301](bug-13301-large-pages-of-arrivals-take-no-turn.md), and was in no release. |
| [13315](bug-13315-a-third-version-loses-its-place.md) | A declined removal lost its place to two higher versions | fixed. It was bred by the fix of [bug 13307](bug-13307-a-phone-awaits-a-twin.md), and was in no release in this form. |
| [13316](bug-13316-a-phone-refuses-a-denial-after-new-devices.md) | A phone refuses a denial after it has heard of an admin's new devices | open (stall) |
| [13317](bug-13317-the-judge-rejects-a-wait-beside-a-rival.md) | The history checker rejected a wait beside a rival, and crashed on a full disk | fixed in the checker. The first half was bred by the fix of [bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md). |
| [13318](bug-13318-caught-up-by-a-meeting-that-a-disk-fault-ended.md) | A device caught up by a meeting that a disk's fault then ended | open (cost) |
| [13350](bug-13350-an-old-daemon-lacks-the-guards.md) | Under an old daemon, a new command let a removed member in | fixed. |
| [13351](bug-13351-going-back-forgets-removals.md) | The field guide did not say that going back can forget a removal | fixed. |
| [13352](bug-13352-welcomes-were-not-synced.md) | `enroll-all --welcomes` did not sync its files | fixed. |
| [13353](bug-13353-more-headings-for-an-end.md) | `enroll-all` passed over end dates under three usual headings | fixed. |
| [13354](bug-13354-the-default-quorum-was-too-high.md) | `found` with 17 roots failed on its own default quorum | fixed. |
| [13355](bug-13355-a-csv-list-escapes-quotes.md) | A CSV list has a backslash before a quote in a label | open (cost) |
| [13356](bug-13356-dead-links-in-the-packaged-manual.md) | The packaged manual linked to files that the package lacks | fixed. |
| [13400](bug-13400-giving-up-a-roster-forgets-revoked-names.md) | Giving up a lost roster also forgets the names of revoked keys | open (wrong yes) |
| [13401](bug-13401-a-judge-misses-a-liars-own-agreement.md) | A judge misses an agreement of the liar's own device | traced: a mistake of the simulator, not mended |
| [13402](bug-13402-the-judges-miss-a-wait-from-a-second-meeting.md) | The judges miss a wait that a second meeting has renewed | traced: a mistake of the simulator, not mended |
| [13403](bug-13403-the-partial-fleet-stops-a-round-early.md) | The fleet with partial devices stops meeting one round too early | traced: a mistake of the simulator, not mended |
| [13404](bug-13404-a-judge-forgets-a-dropped-enrollment.md) | A judge forgets that a compaction has dropped an enrollment | traced: a mistake of the simulator, not mended |
| [13405](bug-13405-a-judge-misses-a-gap-from-too-few-names.md) | A judge misses a gap that comes from too few names of rosters | traced: a mistake of the simulator, not mended |
| [13406](bug-13406-the-simulated-operator-misses-a-lasting-wait.md) | The simulated operator misses a wait behind another reason | traced: a mistake of the simulator, not mended |
| [13407](bug-13407-a-judge-misses-an-overflow-in-the-review.md) | A judge misses an overflow of the awaited list during its review | traced: a mistake of the simulator, not mended |
| [13408](bug-13408-a-first-meeting-reads-much-after-a-flood.md) | The first meeting after a restart reads much, after a flood of revocations | open (cost) |
| [13409](bug-13409-a-judge-misses-a-flood-from-a-meeting.md) | A judge counts only imported floods against the write-ahead log | traced: a mistake of the simulator, not mended |
| [13410](bug-13410-a-judge-demands-a-roster-back-too-early.md) | A judge demands an undecodable roster back too early | traced: a mistake of the simulator, not mended |
| [13411](bug-13411-seeds-that-are-not-fully-traced.md) | Failing seeds that are not fully traced | open (stall) |
| [13412](bug-13412-a-leader-spins-on-a-full-queue.md) | The leader of a meeting can spin for ever on a full queue | fixed. |
| [13420](bug-13420-the-roster-of-a-reported-admin.md) | The roster of an admin who was reported as revoked still gives a yes | fixed. |

<!-- to here -->
