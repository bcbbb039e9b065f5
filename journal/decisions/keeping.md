# Keeping a store: through wipes, upgrades and compaction

## The second copy of the revocations

**The problem.** A device that lost a revocation to one flipped bit, a wipe or an old copy of its store trusted the thief again. The thief was then a witness, and said that nothing was missing.
An independent check did that with 68 bytes. Refusing until caught up does not help, since it is the thief from whom the device catches up.

| what to keep | |
| --- | --- |
| a mirror of the log | No: it doubles the disk, and a flood fills it. |
| a list of revoked keys | No: that is a verdict written down. It cannot be verified, shown to the thief or passed on. |
| **each revocation of a root, admin or device, with all that it names** | Chosen. (Since [revocations prove themselves](revocations.md), one names nothing.) They go back in through the usual checks. Subkeys meet nobody, so a lost revocation of one comes back from any witness. |

**When.** After the store's commit is in force, and before the call returns. So the time to revocation has no further sync, and the acknowledgement has one. A call that finds the revocation already held waits for the copy too.
If the copy cannot be written, the revocation is still acknowledged, with an error in the log, and maintenance tries again: a second disk that fails must not keep revocations out of the first.
If it cannot be *read* when the store may have lost something, the device neither answers nor meets.

**Start-up.** Looking up every key at each start would grow with their number. So each batch in the file ends in a checkpoint: the store's id, its last repair, where its log ended, and the checksum of the record there.
If the store still has that, it has all that the copy does, and a start reads only the last batch (at most 512 keys). If not, the whole copy is read. A store that lacked one of its revocations is no longer caught up.
The price is that a flipped bit in an earlier batch goes unseen until an audit, which has the copy written afresh. It takes a second fault for that to matter.

**A flood.** A stolen admin can enroll and revoke over 100,000 devices within its allowance.

| when the file reaches 16 MiB | |
| --- | --- |
| keep the newest, or the oldest | No: the thief floods after, or before. |
| a quota for each subtree | No: a thief's junk also fills the quotas of its honest sponsors. |
| **cut it to 12 MiB, with equal shares for the children of each key** | Chosen. Among one sponsor's keys, those known longest stay. Keys that are cut off anyway go first. The cut reads only the file, so its cost does not grow with the flood. |

Measured once on real files, in a test build on a crowded machine, so the times are upper bounds:

| in the store | the copy | a start, best of 5 |
| --- | --- | --- |
| nothing | | 0.9 ms |
| 10,000 revoked devices in 2,500 teams, and 100,000 rosters | 5.3 MB | 1.2 ms |
| and 100,000 junk revocations by one admin | 14.2 MB | 4.6 ms |

After a wipe the start took 1.5 s, and brought back all 10,000 and the thief's own. The slowest commit of the flood took 1.5 s. Other revocations were in force during a cut, but waited that long to be acknowledged, so [maintenance now makes it](processor.md#cutting-the-second-copy).

The limit: a key competes under the oldest of its first eight live slots. Two thieves together can put eight others in front, and so move the one's revocation into the other's crowded share.

**A wrong guess.** The first test used one thief for all the faults. The first refusal told it of its own revocation, and from then on it owned up, so the later faults tested nothing.
Each of the three faults is now also run without the copy, and must then let the thief in.

## One life of a store

A manifest that has indexed nothing fits any log, so one from before a wipe [made a half-filled store pass for caught up](faults.md#reads-that-fail). The manifest and the head now hold the same random number, drawn when the store is made or provisioned.
A repair that finds them different draws a new one. Otherwise it would write a head that fits the old manifest, which could come back again.

## Converting

> **Superseded.** Stores older than format 12 no longer open, and [packing](packing.md#converting) describes the present conversion.

The log has not changed since format 9, and all else can be worked out from it, but for a few things: which parts of which files are the log, and whether the device had caught up. Those are now the manifest's header, which is frozen.
A release that finds an older format ignores all after the header, and indexes the log again. Formats 9 and 10 had no header, and have a small reader each.

A repair would have done nearly the same, but it replaces the head before the manifest, and a crash between the two leaves the store not caught up. A conversion writes only new runs, and then the manifest.
It happens while the store is opened, so the device is down for as long as that takes. `tests/library/frozen` has a store of each format, written by the code of its time, and a test crashes each conversion after every operation on the disk.

## Compacting

| | |
| --- | --- |
| punch holes in the log | No: a snapshot may share the files. |
| write a new log while holding the commit lock | No: revocations would wait for minutes. |
| **write it beside the old one, and take the lock only for what came meanwhile** | Chosen. One change of the manifest swaps them. |

It takes one pass and no set in memory: a fact stays if it is live, a revocation or pending, and whatever it names and was left out is fetched from the old log just before it. That also covers a revocation that arrives midway and names an enrollment already passed over.
The manifest lists the segments that are half written or half removed. They are deleted only after the log has been found whole without them, and a repair never deletes them: the list might be from an old manifest.

The new log's positions begin 256 MiB beyond the old one's end, so no cursor is ever mistaken. Positions end at 512 GiB, which allows a store of 1 GB about 400 compactions before it must be provisioned afresh.
A store of 322,000 facts took 24 s in the run above, and finding that there is nothing to drop costs nearly as much. A flood of revocations is never dropped, so its allowance is not freed.
Agreements are tied to a generation of the store, so a compacted device needs a meeting before it answers. They would still be true, and could be carried over.

## Catching up from a bundle

Catching up came only from the founder, by a meeting or a snapshot, so a fleet whose roots stayed offline was stale for good. A snapshot's voucher signs the digest of the accepted facts, which the new store must equal.
That does not work for a bundle, which goes into a store that already holds other facts, such as its own enrollment. So the voucher signs the hash of the bundle's parts. A token from before the first part shows whether either store was repaired on the way.

The parts go through the local API one by one, and the caller hashes them. So the device takes its operator's word that none was left out, as it does for everything else that it signs.

## The details of compacting and provisioning

What a revoked key signed stays on the disk until you run `compact`. Meanwhile it counts against a device above it, and against an admin only beyond one further allowance (half of one for a deputy). `compact` drops every fact that is cut off, except pending facts and the device's own consents to a successor, and never a revocation. No verdict changes.
It needs free space for a second copy of what stays, and the device works meanwhile. A kill or a power loss leaves the old store or the new. A snapshot that shares the store's files is not touched, and its space is not freed.
If a repair has left records that it cannot read for want of a lost enrollment, those can be most of the log. It then fails with `not_caught_up` until a complete meeting has had the chance to bring that enrollment. After that it keeps the ones that still wait, since it cannot tell whether they are cut off.

Afterwards the device has still caught up. As after a repair, meetings under way are cut, cursors are void, and it answers again after its next meeting. If nothing is cut off, it only reads the log: nothing changes, and it needs no room.
A key whose enrollment was dropped is unknown afterwards. `enroll` takes it for new, unless a roster in force lists it or its request was made with `--keep-key`.

`snapshot` reads the whole store first, and a compaction or a repair waits meanwhile. If it finds damage it waits for the repair, and fails if that takes over a minute or has lost facts.
`provision` runs on a device that has joined, with its daemon stopped. It verifies every fact, keeps those that the device already held, pending ones too, and changes nothing if it fails, except that it repairs damage which it finds in the old store.
It also keeps the records that a repair could not read for want of a lost enrollment. If the snapshot lacks their facts, it needs room for a second copy of the new store.
It refuses a snapshot whose signer is revoked or cut off by the facts of both stores together, and one that nobody vouches for if the device has already caught up.
With `--same-machine` it verifies nothing and shares the snapshot's files: use that only for a snapshot that this machine took. It is [one word](../../docs/catching-up.md), like any other.
Either way, the device has then caught up only if the snapshot is signed by a trusted root, admin or device that had. One signed by a key that the device knows as revoked or cut off is refused.
A snapshot does not hold the members' secret. A device without it answers nothing. It meets the devices that know its key, and gets it from the first of those that has it, so one welcome does for a team.
