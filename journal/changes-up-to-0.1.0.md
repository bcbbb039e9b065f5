# The changes up to 0.1.0

This is the changelog of the three designs and of release 0.1.0, newest first. Much of what it describes has since been replaced. [The changelog](../CHANGELOG.md) has the upgrade steps that still hold.

## 0.1.0 (`867e3b94`)

Fixes of lost data, wrong answers and holes. The journal has each bug, and the README those that are open.

### Before you upgrade

- **The store's format is 14.** A store of format 12 or 13 is converted at the first start, which wants free room of 225% of its `facts-*` files (90% for format 12), and verifies every fact again. A fact takes about 290 bytes instead of 233, and some things are slower. There are three new kinds of fact (6 to 8), the store has new files, and requests and meetings have a few additions. Earlier releases skip those or pass them on, and still meet this one.
- **A device erases its old keys** once it hears that its new key is enrolled, and an old key that was no admin's revokes itself, with its subkeys, after meetings with two peers or with a root. That includes `retired-*.key` files of earlier releases. A root's is kept. The new key is nobody's guardian. Apps call `Device.retire`.
- **A `retired-KEY.key` ends in a line that names the later keys**, so that no restore makes a device erase the key that it had in use. An earlier release reads the file only without that line. A newcomer's request names the keys of its earlier ones too, and so does that of a folder that has only its key left.
- **A folder that is copied or restored must catch up again.** After a boot, a device takes no witness's word about that witness until it has met a second. `meetsync declare-current` (`POST /v1/declare-current`) is for a device that can meet no other. In a container, on Linux before 6.8 and on Apple's systems, every start counts as a boot.
- **A device that was wiped under an earlier release** refuses about the admins above it after the upgrade, until it has met a device outside their branch. An app whose key has changed must pass its earlier keys to `Device.retire` before it asks anything.
- **A handover now brings back what the leaver's revocation has cut off**, but not what a device finds cut off when it is first fresh after its upgrade, or after a wipe and a snapshot. The new file `store/given-up` notes that, and those keys need a rescue. Revoke the old key of a device that was rescued under an earlier release.
- **An app that rescues a revoked key** must give `even_if_revoked` to `enroll_request` too.
- **`take_over` needs the `basis`** of the plan that was shown, in the library, the bindings and the API.
- **An app that provisions a fresh key must say so** (`provision(fresh_key=…)`), or the snapshot counts as one witness's word.
- **A wiped device that takes a snapshot or a bundle no longer confirms others about its signer.** If no other witness is left, declare one such device current.
- **A snapshot or a bundle says whose word its signer only repeats.** An earlier release takes the facts of such a bundle, but does not catch up from it. In `meetsync-admin` an attestation is now a `Vec<u8>`, and the API's `voucher` may be longer than 96 bytes.
- **A snapshot's signature covers all its revoked keys**, also those with no live enrollment. One of an earlier release does not, and still counts: take a new one.
- **A folder of an earlier release that was copied with its files' times must catch up again**, like one of this release.
- **A folder that is copied between `join` and its first start counts as wiped.** And `provision --same-machine` waits for a second word like any other snapshot.
- **A wiped or restored device does not vouch that its key was no admin's** until it has met a root, or two peers since one start. If it asks for a new key before then, `revoke` names the old one and does not end it. A key that may be another network's is never erased.
- **A cursor is opaque**, and may be above 2^53. One from before a wipe, a restore, a repair or a compaction gets `unknown_cursor`.

### New refusals

| reason | when | cure |
| --- | --- | --- |
| `enrolled_since` | the key's enrollment came after the last meeting, also if this device signed it or a request carried it | any meeting with a witness |
| `no_room` | the disk, or a subtree that could hold the team's rosters, is full; or the disk has failed to take a peer's facts | free space, raise the allowance, or revoke the thief; after a failure, meet again |
| `fact_awaited` | a roster or an enrollment was declined, and has not come since | meet a holder, or wait one period |
| `excluded` | now at once, when a device knows itself to be revoked or cut off | a rescue |
| `unconfirmed` | now also after a boot, about the first witness's own branch | a second witness, or `declare-current` |
| `revocation_declined` | now also across restarts; for a whole subtree if a full disk has dropped over a thousand revocations there | free space and meet a holder; for a subtree, hand them all in and run `declare-current --handed-in-again` |

### Revocations and the store

- An invalid enrollment that the operator had handed in ahead of its chain could come to count as valid, on a device whose spare had overflowed (bug 806). A store that took facts by such a key is not cleaned.
- `snapshot` reads the whole store first, so it signs no damage, and takes that much longer. The program repairs that and goes on; an app gets `Damaged`, and tries again after the repair.
- `revoke` ends or names the keys of a device's void requests on any device, also after their last sponsor is revoked. A request carries those keys' signatures for the new one.
- A revocation that waits in the spare is passed on in meetings, also by and to a device that cannot read its store, the operator's first. A few go ahead of the stored ones. The others are named, and the peer asks for them bit by bit (the optional message 69, `Paced`), about 2 KiB in a round trip until the stores agree. A packed fact that is over a limit ends the meeting whether or not its enrollment is held. A refused carrier hands over its revocations also if the refusal itself cuts off the refuser's known chain. A cut-off device that is a subkey too keeps its chain as a member in its credentials and through a compaction. A refusal without a valid revocation ends no agreement of a device that is still a member.
- A disk that declines a peer's facts although it shows room, as with a quota, stops the answers about teams and unknown keys (`no_room`) until a later meeting.
- `explain` shows a revocation that waits in the spare, so the rescue of that key needs `--even-if-revoked`.
- An enrollment crosses together with its key's revocation also if that waits in the spare.
- A revocation that waits in the spare is also exported, sent by radio and dialed out. One that waits for an enrollment, in a full subtree's list or on the shelf, goes to a peer that asks about its key or sends an enrollment of it.
- A meeting in which an enrollment crosses with a revocation from the spare is partial or cut, since the sender has not stored that.
- A meeting that a compaction cuts no longer says that the store is damaged or was repaired.
- A refused device is told of each of its fallen chains (the optional message 67), also from the spare, and also if it lacks the members' secret (a second signature at each start, for purpose 13). Its earlier agreements then end for good. A cut-off carrier that is a subkey elsewhere hands over its revocations. A declined revocation ends a meeting that is under way, and no longer shuts out a peer with a second sponsor.
- A cut-off device without the members' secret is also told so by a peer that knows it, and that it does not know. That peer must show its chain first. Two enrolled devices without the secret meet if either knows the other. Both need this release.
- A device stores the revocation on a chain that a refused peer shows, also if it had not heard of that key.
- Damage at a cursor is reported and mended, and no longer passes for `unknown_cursor`. A kill or a failed write during the repair of one flipped bit leaves the device caught up.
- The bindings have `compact`, which a `no_room` refusal can call for. `import` names a full disk as the reason why it has refused a paper's notice.
- While thousands of pending facts come into force, a device is no witness, and an export or a snapshot waits for them. If its disk fills up meanwhile, its status says `no_room`. It also refuses while its disk fails to take pending facts that a start has found to be due.
- A full subtree is sent up to 257 revocations of keys that it has no room for, unless the sender is full too, and a new optional message names the others. Those keys get no yes, nor do their rosters (`fact_awaited`), until their revocations come or there has been room for one period. If they are too many to name, or the peer is of an earlier release, that goes for all keys that are enrolled there later. A device that has room fetches all of them from a peer that is full, with a second optional message, over several meetings if need be. After a flood of declined rosters, all of that signer's teams wait for them.
- A device also fetches the revoked keys of a subtree that is full on a peer of an earlier release, if that peer has dialed.
- A thief's many keys no longer push other peers' cut searches out of memory, nor get a meeting cut for the size of its queue.
- A revocation that waits for its key's enrollment is no longer lost by a provision, and a complete meeting brings one whose sponsor is revoked meanwhile.
- A cut meeting counts also after 64 complete ones, and a meeting vouches for a pending enrollment that it makes valid.
- Rosters that list a key which the receiver lacks cross in short meetings too.
- A wiped device is confirmed even if more than 16 subtrees are full on it.
- A device can catch up from a witness that has declined a revocation, so a thief's junk on a full disk does not stop that.
- Every revocation is kept twice, those of subkeys and of unknown keys too. `store.revocations/` has no cap: it takes about 215 bytes for each, and 1.34 MB of spare room, in two files so that damage to one, or a sector that cannot be read, costs nothing.
- `store.revocations/` is made and filled again if it is deleted while the device runs. While the spare holds anything, even a bare key, `next_check_in` is ten seconds.
- A device under repair is also handed the latest revocations of subkeys, and of keys that the carrier does not know.
- A meeting goes on when the disk fails a commit, as when it is full. A device whose log cannot be read at all swaps revocations like one that is damaged.
- A full disk that has dropped thousands of revocations gives no meeting to those of their keys that it held as admins or devices. The spare grows by 16 bytes for each admin and device.
- A revocation that a full or failing disk declines outlasts a restart, and is stored when the disk takes it. So **a `revoke` that failed can take effect later**. Apps that run maintenance themselves ask `Device::is_waiting_for_disk`.
- While a store is repaired, the device takes the operator's revocations, announcements and datagrams. `Device::meet` no longer fails then: the meeting is cut, with the fault `disk`.
- **Short meetings get somewhere.** A search for the difference that is cut goes on in later meetings with that peer, short facts pass a huge one, and a slow link gets smaller sketches. A thief can no longer make honest devices hang up on each other, unless the one that listens is of an earlier release.
- A repair and a conversion go on where the last run ended, so they end even if the process lives only seconds.
- If a sector or a file of the log is lost together with the index, what referred to it comes back with its enrollments, whatever the allowances, and before the next answer, also if the lost sector cannot be read any more. Until the device has caught up, `compact` fails with `not_caught_up`, and a conversion that had no room waits. After that both keep what still waits.
- A flipped bit in a record of an earlier format is corrected even if the manifest is lost too. An old copy of a small file no longer leaves facts pending.
- The list of awaited facts outlasts a wipe, and damage to one file. A compaction on a failing disk leaves the store caught up.
- The radio sends the revocation of a cut-off key once that key has a live enrollment again.
- `enroll` fails if its signer is cut off while the key store waits, and `handover status` waits for a raised allowance.
- Three errors now give their true reason: for lost `credentials`, for a daemon of another release, and for revoking a revoked key of which no enrollment is held (`unknown_key`).
- An `audit` takes about 45 bytes of memory for each fact instead of 120, and reads the log four times.
- A merge that does not fit the disk, or outlasts the process, no longer holds up smaller ones.
- What waited for a lost enrollment comes back in commits of bounded size. A question meanwhile waits for the rest.
- One flipped bit in the log is corrected, and wider damage costs only the facts whose bytes it hit.
- The revocation in a notice is in force at once, even while the notice is pending or if its `via` is wrong.
- After a start or a flood, honest facts no longer wait while a device lists the revocations of keys with no live enrollment. Maintenance does that, so `needs_maintenance` is true more often: after the first new fact or meeting since a start, and after the revocation of a sponsor. No flood keeps a meeting waiting for that list for good.
- Below a revoked key, one meeting brings thousands of revocations, if the device holds the enrollments of their keys.
- A device goes on denying unknown keys if its peer's disk fills up after all was agreed in their meeting.
- A meeting that ends before the revocations of keys with no live enrollment have crossed is `cut`, not `partial`, and lets no device deny an unknown key.
- A meeting asks about every trusted key in a full subtree, and is `cut` if it ends before that. A refused device hands over thousands of revocations instead of 32, and its call ends only when the peer has stored them, also on a slow disk.
- **A meeting also passes on the revocations of keys that have no live enrollment**, within bounds, and a refused device hands over further ones that its peer asks for. Both use a new feature bit, and messages that are not sent to an earlier release.
- Those revocations are named in pages, so short meetings get through a thief's flood of them, and a large revoked subtree no longer keeps some behind for good. Where they are too many to hear, a device asks about the cut-off keys that it knows, unless it holds the same.
- A device that has lost its past goes on doubting another root that enrolls it, and keeps its old credentials until it is confirmed.
- A full tablet no longer ends such a device's doubt about a team that its witnesses have skipped.
- A device that cannot read its store keeps what has crossed of a cut handover also if it has dialed.
- A peer sends a few rosters and enrollments into each full subtree all the same, so that the device refuses about them instead of answering without them.
- A revocation that came before its key's enrollment is listed, exported and sent by radio.
- Facts that are cut off count against an admin above them only beyond one further allowance.
- `provision` refuses a snapshot whose signer is cut off, and one that nobody vouches for if the device has caught up. A device can take any number of snapshots.
- The field guide's commands to back up and restore keep `store.revocations/`, and overwrite no key. The Android library's manifest turns backups off.
- A refused device also hands over the revocations of keys that are cut off at its peer, such as a lost teammate's. The peer stores up to 64 for each fallen subtree, and none in its reserve. It keeps the others in the new file `store/shelf`, which never shrinks (about 215 bytes of disk and 80 of memory for each), until their keys are enrolled again. Such a key gets no meeting, and `explain` shows its revocation. So a revoked thief can still revoke the keys that it had enrolled, whose rescue then needs `--even-if-revoked`.
- A carrier hands a device that is being repaired up to 224 revocations. A start fills the second copy before it answers.
- A full subtree keeps the revocation of a key whose enrollment it declines, and denies no such key. Rosters and admins' enrollments are shown to a full peer.
- A full device no longer takes a peer that begins with late facts for an earlier release, which cost a period of `fact_awaited`.
- A device whose spare had dropped a revocation could take facts under an invalid enrollment that its operator had handed in ahead of its chain. It no longer does.
- Maintenance reads the whole store once a day, to find damage. Damage that was found outlasts a restart, and an index with a bad sector is made again. The store has new files: `cards-N` and `acknowledged`.
- A device says whose word it only repeats, so one thief's word is not counted twice. Two devices with whole second copies can confirm each other.

### What an admin signs

- An undone removal is flagged also if the device comes back under a new key.
- A rescue needs `--role` if the old key was another key's subkey, or if its role is not known. The console asks for that, and gives no place unasked that the old key lacked. An app must give a rescued admin's scope.
- A handover copies a team's earlier rosters too, and the words on edits. So a late conflict falls back to the previous version, and an undone removal is still flagged.
- A handover keeps an old conflict between the leaver and her successor, a removal below a gap in the versions, and each team's previous roster however long the history is. Such a conflict may be flagged anew.
- `handover accept --yes` refuses to copy a roster that is in conflict, or an earlier one with a key that another admin's last one lacks. So after an honest conflict or removal, a person must read the plan, or a program use the API.
- A late copy leaves out rosters below a gap that only add members, if one of those has been dropped since.
- A teammate's rescue, or a second one of the same device, no longer hides that a member was dropped. One who was dropped and added again needs `--team`.
- `list revocations` is whole after `compact`, until a `provision` (bug 721). `revoke` names an earlier key although `before-KEY` cannot be read. `enroll`, `enroll-all`, `provision` and `compact` fail if `dropped-keys` cannot be read, the first two also if it is damaged, and `/v1/summaries` says so in `dropped_error`.
- A device that follows a handover late no longer copies a roster below a gap for the sake of an older removal that a live version hides.
- `handover status` waits for all rosters of an admin below the leaver, also if they are no longer in force. It says to whom a successor from below the leaver consents.
- A handover copies no false word on a device's earlier keys.
- `handover status` no longer waits for a version that is too high to be copied, and not in force.
- A leaver's word on a moved device's keys is copied, and waited for, also if it comes after the accept.
- `handover accept` and `handover status` name the teams of whose history a part is not copied (`cut_short`).
- A handover copies the word that links a moved device's keys, and `handover status` waits for the leaver's last rosters. `handover accept --yes` refuses a widened roster that only conflicts lie above.
- The console names a device's earlier and later keys when it takes a paper or a QR code, and warns if it could not look. It signs no label that the admin has erased.
- A sponsor whose key is in ssh-agent ends a stolen device's earlier key by itself only if it has `MEETSYNC_PASSPHRASE_FILE` too.
- Enrolling a device that had another key signs a small fact of kind 8, so that `revoke` ends or names that key on any device. Apps have `enroll_request` and `earlier_keys`.
- `revoke`, `import`, `datagram` and the console name the keys that a device has taken since (`later_keys`, `GET /v1/later-keys`), and so can apps.
- Apps have the program's guards. **`enroll` throws `KnownKey`** for a key that was enrolled before, unless given `even_if_known`, which a second sponsor now needs. `earlier_keys` names an admin's too, `Signer.request` takes the `device` to tell whether its old key is one, and `flagged_conflicts` shows a removal that was undone. A forked Python worker no longer keeps a killed app's folder locked.
- After `compact`, `enroll` and `enroll-all` still know a key that was cut off, also after a `provision`.
- `revoke` finds a device's earlier key after its sponsor's revocation, and beside a thief's decoy. It only names one that the sponsor knew as an admin's. A full QR code keeps both keys.
- An edit of a roster is signed only while the roster that it was made from stands: `roster_to_edit` and `edit_roster`, or `basis` in the API, and the error `changed`. `sign_roster` still replaces whatever is in force.
- `status` keeps a conflict whose higher version undid a removal (`brought_back`), or came from the key that signed both lists. A new version skips those of cut-off rosters, and does not follow another key's that is near the last.
- A handover's plan lists every term, member and notice, and takes over no subkey. `handover accept --yes` refuses what only a person can judge. A preview has `stale` and `demoted`.
- A rescue puts no dropped member back without `--team`, and needs `--scope` for an admin whose old scope is not known. `join` and `rescue` refuse to replace a trusted root's key.
- `enroll` asks before it gives an enrolled key a nickname or a place. `enroll-all --welcomes` follows no link. Commands at once lose no key or nickname, and a killed `found` or `join` can be run again.
- `cosign` refuses if the key that asks is revoked, cut off or a stranger, unless given `--even-if`. Forged cosignatures are refused when they are read.
- The console marks a cut-off key before it is revoked, warns that an admin may have a new key, and offers trusted keys of the same name.
- An urgent export and the console's QR code carry the revocations of a device's earlier keys too. A paper revokes or names those keys, and `import` and `datagram` name them.
- A slow disk or key store no longer makes a device wait twenty times as long before it follows a handover.
- A rescue's request is signed by both keys. One from an earlier release inherits no nickname, label or place: name them with `--name`, `--label` and `--team`.
- A sponsor's `revoke` shows the device's earlier keys, also those of its earlier requests, and revokes them too. If the device is revoked elsewhere, its sponsor **revokes them by itself** on hearing of it.
- An edit that drops a member from another admin's roster signs a small fact of kind 7, so that `status` can flag an undone removal after that admin is revoked.
- `status` flags an undone removal without a conflict too. An edit that puts such a member back on purpose signs a small fact of kind 6.
- A device follows a handover after a compaction, after the leaver's revocation, and beside a thief's made-up chains. It then signs again what it had signed under the chain that was handed over.

### Apps and the daemon

- `Meeting.finish` keeps every revocation that has arrived, and reports a link that went as `Fault.LINK`. A neighbour that was refused is dialed when new facts come.
- rustls refuses the ready configurations of `meetsync-tls` for QUIC. Put the `Verifier` in one of your own there.
- A device refuses every call in a forked process. Fork first, and open it afterwards.
- In Python a no is false, and only a `bool` is taken for an owner's yes. `-h` on a command whose exit code is an answer exits with 2.
- Discovery keeps no cache, so a stranger can neither end it nor fill the memory. It repeats its announcement every 15 s.
- The daemon exits with 2 if one of its tasks crashes, ignores SIGHUP, and outlasts a command during its restart and a restart of BlueZ.
- A query or a body where an endpoint takes none is `bad_request`. A picture is decoded in a process of its own, for at most 20 s.
- `import` takes several bundles in one file or pipe, and exits with 2 if anything else follows one, unless that is as long as a signature (bug 752). An urgent bundle has its latest 32 revocations oldest first, so that a relay passes the latest on.
- `verify --out` and `enroll --qr-file` refuse a name that is taken before they act.
- An interrupted `import` goes on where it stopped. An interrupted `provision` or `export` leaves nothing that the next try does not clear.
- The daemon raises its limit on open files, and the API's clients get half of it. A device may be opened by a relative path. After a start, the radio sends each recent revocation once without delay.
- `provision` fills the second copy before it ends, and keeps the waiting revocation of an old key. A new device that joins twice, or whose first start fails, is still new.
- `cosign` needs `--even-if unknown` for an unknown guardian too, once any key has been revoked.
- The TLS verifier asks about a key until the handshake's last record.
- `provision` keeps the records that wait for lost enrollments, and no longer fails after it has swapped the stores. `join` refuses on a device that has lost `credentials`.
- An unknown field in a consent, guardians, a cosignature or a bundle's `start` is `bad_request`. `enroll-all` leaves out a key that any trusted admin had listed and that was dropped since, as after a run that was cut short.
- `serve` waits ten seconds for a command that has the folder, and heeds its signals while it starts or restarts. A watcher hears within five seconds that a full disk has room.
- `revoke` exits with 0, and warns, if only its QR code cannot be made. `--json authorized-keys` prints a denial for a key that is not Ed25519.

## The third design (not released)

A revocation now carries its own proof, and is always taken. That and the rest mend six wrong answers, and the ways in which one stolen admin could freeze, fill or silence a device.

### Formats

- **Nothing older is read**: facts, tickets, credentials, stores or meetings. They get a clear error, and are left untouched. Found the network again.
- **The store's format is 13**, which packs facts on disk. A store of format 12 is converted when it is opened, with a progress bar (`Device::open_with_progress`; `progress` of `Device.open` in the bindings). The field guide says what that takes. One flipped bit can now cost two facts, and a lost sector many more.
- **Facts and tickets are at version 3**, and are frozen. A revocation has no `via`, and the usual one is 226 bytes as a bundle. A **notice** carries it further. A quorum is at most 8.
- **The meeting's protocol is at version 3**, and is frozen too.

### The Rust library

- **Its inner modules are private.** What was in `device`, `ingest`, `meeting` and `trust` is now at the top, as `meetsync::Session` and so on. Errors, events, settings and results are `#[non_exhaustive]`.
- **Audit, explain, preview, rescue, export and bundles are in the crate `meetsync-admin`**, as the trait `DeviceExt`. Its `inspect` replaces `Device::trust`.
- The setting `meeting_patience` is now `idle_timeout`, also in the bindings and in `config.toml`, which still reads the old name. `Session::patience` is `time_left`, and `seal_after_facts` is `flush_after_facts`.
- **Errors say who is at fault**: `Error::Caller` and `Error::Disk` hold what were variants of their own. The report of a cut meeting has a `fault`, also in the API and the bindings.

### Meetings

- **Meetings over Bluetooth LE**: a profile, and `serve --bluetooth` on Linux. A neighbour whose advertisement shows other revocations is met first.
- **The library and the bindings say whom to meet and when** (`transport::Schedule`), and the library has the loop that carries a meeting over a stream (`transport::Driver`; for tokio with the feature `tokio`).
- **The latest revocations cross at link-up**, before the handshake. A meeting with nothing to exchange is shorter, but 0.9 KB larger.
- Beside a flood, each side first names the keys that it has lately learnt to be revoked, so those need not wait for the search.
- Each side guesses that the other lacks its latest facts, which makes sketches shorter. A week's backlog crosses a fast link four times as fast.
- A device that is in many meetings at once no longer has to search again for each fact that the others bring it.
- Meetings work at 1,200 baud.
- What a full subtree has declined is not sent again. What the operator hands in beyond an allowance is charged to nobody.

### Datagrams

- The radio sends a whole crate's revocations, also in a network that has had over 256 before.
- **A revocation crosses any radio with no connection**, in 106 bytes, or 171 with a cosigner: `Device::datagram`, `hear_datagram` and `broadcast`, the same in the bindings, `/v1/datagram`, and `meetsync datagram`. This is a new format, and changes no other.
- With `kiss_port` in `config.toml`, `serve` sends, hears and relays them through a packet radio's modem.

### Answers

- **A device with a fresh key needs no confirming** (`Device::join`). Two members meet even if neither has the members' secret.
- A device whose disk has declined a revocation gives no yes that rests on that key (`revocation_declined`).
- Refusals give their true reason: `excluded` and `witness_untrusted` are new. A no for a revoked key has no `witness`. The status has `partly_stale`, `answers_own_team` and `has_members_secret`, and a report has `witnessed`.

### Requests and keys

- **Signed requests** (`challenge`, `sign`, `verify`), in the library, the bindings, the API and the program. They are COSE, need no clock, and cannot be replayed.
- **sshd** can ask a device (`authorized-keys`), and so can rustls (the crate `meetsync-tls`).
- **`secret.key` is now written in OpenSSH's format**, which earlier releases do not read; their hex is still read. It can have a passphrase (`key --passphrase`), or name a key in ssh-agent (`key --agent`).

### Stores and tools

- Bundles carry the revocations of cut-off keys, as meetings do. An app that makes a whole bundle must end it with `GET /v1/export/orphans`.
- `import` keeps a revocation while the store is repaired, and takes a whole bundle of a network with over 1,000 revoked devices unasked.
- **`handover`** gives a leaving admin's keys to a successor, with no new keys. The devices below sign again by themselves. Its consent is a fact of kind 5, which earlier releases forward.
- **`enroll-all`** enrolls a folder of requests against a spreadsheet. The field guide has new chapters on running a fleet.
- **The console opens on the device's own team.** Revoking with guardians, cosigning, enrolling, rescue and editing a roster work there, with QR codes. So its link can now do more than revoke.
- A team's admin can consent to a handover in the console, and the bindings have `handover_status`. `import` takes several bundles. `list --csv` begins with a byte order mark, for Excel. Small images of QR codes are enlarged before they are given up.
- `console --phone` lets one phone on the same hotspot in, over TLS.
- `status` and the console show whom a revocation has reached, and which teams the device can answer for (`Device::reached_by_revocation`, `/v1/reach`, `/v1/coverage`).
- The demo's report begins with the story of the stolen tablet, and reads on a phone.
- **Packages**: a wheel with type hints, a Debian package with the service, a Kotlin library and a Swift package. A Bluetooth transport for Android 10 or later, which has only been compiled.
- **Labels** appear beside their keys in every command and, with `Prefer: labels`, in every response. They can be searched, and imitations are marked. `join --label` asks for one. `list` gives devices, teams and revocations as a table, CSV or JSON.
- `Device::release_memory` frees what only saves work. An idle daemon calls it if it holds over 14 MiB. The second copy is cut to size by maintenance, and may reach 20 MiB meanwhile.
- **`join` always uses a fresh key**, and invitations are signed. `join --keep-key` consents to a second sponsor, after asking. `enroll` of a known key needs `--even-if-known`.
- `export --bare` is gone: an urgent bundle is only revocations. `import` asks before it stores over 1,000 revocations of keys that are not enrolled.
- Maintenance checks and mends the second copy after each start and every hour. Beside an unreadable sector, a revocation no longer waits for an attempt to rewrite it.
- A phone links 96 crates instead of 110. The library now refuses to compile for a big-endian machine, where its digests would have matched no other device's.

## The second design

The second design of the meeting. It mends thirteen faults of the first, by which a thief could hold back a revocation or fill every disk.

### Formats

- **Nothing of the first design is read**: facts, tickets, credentials, stores or meetings. Found the network again.
- **Facts and tickets are at version 2, and frozen.** Enrollments carry a label and an allowance (`enroll --label`, `allowance raise`). Facts of unknown kinds are stored and forwarded. A signer is handed at most 16 KiB.
- **The meeting's protocol is at version 2.** Peers now agree on a version, and two with none in common still swap revocations.
- **The store's format is 11.** From format 9 on, an older store is converted when it is opened.
- A whole bundle has only the accepted facts and evidence, and may end in a signature.

### Meetings

- **Nothing below a revoked key travels**, and a peer that is cut off gets no meeting. The audit has no `accepted_facts`: they are the `live_facts`.
- **Every subtree gets a fair share of the airtime.** The outcome `honest` is now `partial`, and the report's `unsettled` names the subtrees left.
- **Allowances replace flood detection.** Each subtree may add a bounded number of bytes, and a warning is a plain figure with the command that raises it. Bulk work, such as 40 new teams, raises none.
  `floods` in the status is now `allowances`, the event `flood` is `allowance`, and the metric `floods` is `subtrees_near_allowance`.
  The settings `max_flood_facts` and `max_flood_airtime` give way to `device_allowance_bytes`, `team_allowance_bytes` and `region_allowance_bytes`.
- **Meetings are keyed with a members' secret**, which an invitation does not give away. It is part of the credentials, so those are now private. A new device gets it in its first meeting, or from a welcome.
- **All meetings share one budget of memory and processor time**, in which a thief's many keys count as one. An app sets it with `meeting_memory_bytes`.
- **A call in which no key is proved is not a meeting.** It is not listed or logged as one, and is counted only in `unproved_calls_total`.

### Answers

- **A yes needs agreement on what it rests on**, and no longer on everything, so a device that was away answers for its own team long before it has all the facts.
  Each answer gives that agreement's `witness` and `age_seconds` (in the library and the bindings, through `verdict` and `roster_in_force`). The staleness `unfinished_flood` is gone, and `not_agreed` and `unconfirmed` are new.
- **A new or wiped device must be confirmed** by its sponsor, a second branch, a snapshot or a whole bundle. The status says whether it is `confirmed`. Only the last two can confirm a further root.
- A whole bundle catches a device up, so a fleet can start while its roots stay offline.

### Stores and tools

- **The revocations of roots, admins and devices are kept twice**, once in a folder beside the store's. `Platform` has a `second_disk` for that, and `provision` takes a `Platform`.
- `compact` deletes the facts that are cut off, and frees their allowance.
- The console, `search` and `team` show labels.
- In the library, `Lane` is now `Subtree`, and `Ledger`, `Intake`, `Refusal` and `Take` have moved to the module `ingest`.

## The first design

The first version.

- **Trust.** Charters, enrollments, revocations and rosters, with verdicts that do not depend on order or clocks. Guardians can revoke a key without its sponsor.
- **Store.** A checksummed log with indexes that survives power loss and mends itself. Snapshots, provisioning and audits.
- **Meetings.** Encrypted, over any byte stream. They cost what differs, send revocations first and floods last, and keep what crossed if cut.
- **Freshness.** A device that has met no trusted peer lately refuses to answer.
- **For apps.** A Rust library, bindings for Kotlin, Swift and Python, and a daemon with a local API described in OpenAPI,
  a stream of events and metrics. Daemons on one Wi-Fi find and meet each other by themselves. Apps and the program can join each other's networks.
- **For admins.** Joining in two steps, by text, file or QR code. Nicknames. A preview before revoking, cosigning with no link, and revocations kept on paper.
  Rescue of cut-off devices. Bundles for USB sticks and LoRa. A console for the browser. A field guide, shell completions and a systemd unit.
- **Since the first independent check.** The store's format is 7: its index has the whole hash of a roster's members. Pending facts are capped by author.
  Snapshots are signed, and only a root can call `Device::found`. The unchecked verdicts of `Trust` are now `looks_trusted`, `looks_allowed` and `apparent_roster`.
  What cannot be undone needs a terminal or `--yes`, and a team's first roster needs `--new-team` in `enroll` and `roster add`. Settling a roster conflict shows who would come back,
  and `status` and the metric leave settled conflicts out. The bindings have `read_credentials`.
- **A lab** that runs scenarios with real processes, and reports on them.
