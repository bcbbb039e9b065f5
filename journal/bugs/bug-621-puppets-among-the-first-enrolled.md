# Bug 621: a thief's later puppets take the places of its team

Status: fixed on the device that the carrier meets; the rest is under bug 481

**Found by:** an independent check of the fix of bug [481](bug-481-a-revoked-thief-plants-revocations.md), which caused it.

**Fixed on the device that the carrier meets.** Its neighbours do not hear of a shelved revocation, which is open under bug 481.

## How it showed

An admin enrolls 16 tablets, and its thief later 3,000 puppets. A depot hears of them all in one honest meeting, and then of the fall. The thief hands over revocations of puppets, and a tablet then those of the 16. About 15 stay behind, and get a yes once a live sponsor enrolls them again. The tablet is not told.
The promises said that the first 32 keys that the fallen one enrolled are taken. A thief that reaches a device before its team's enrollments do needs only 64 puppets.

## Cause

`FallenRoom::new` in `ingest/orphans/fallen_room.rs` takes the first 32 in this device's own log. A large sync does not keep the order of signing, and a thief chooses its own.

No choice of 32 can mend that. A puppet's enrollment has the same signer as a teammate's, and the thief can give it any date.

## Fix

The device no longer has to choose. The harm in bug 481 was that the junk spread and used the reserve, not that it was kept: each enrollment has paid for one revocation.
So what has no room in the store is still asked for, last, and verified, and is appended to the **shelf** (`ingest/shelf.rs`). No meeting offers from that. The commit that gives such a key a live enrollment stores its revocation too, as with `unpaid`.

- It is written under the commit lock, and never into the reserve. What is there is not asked for again.
- Each record has a checksum, so damage or a torn write loses no other record.
- A provision carries it over, and each start stores those whose keys have become live out of its sight.

A refusal about all the keys of a subtree whose room is used was rejected: one stolen tablet could so have stopped the handover of its teammates.

## Test

`FirstEnrolled` in `processes/bounded_floods/test_cut_off_room.py`, and `…_after_its_thief_has_used_the_room` in `thieves/bounded_floods/cut_off_room.rs`. Both were expected failures. `test_and_is_then_provisioned_…` is beside the first, and `the_shelf_outlasts_…` and `a_tight_disk_shelves_nothing_…` are beside the second.

## What it cost

A new file, which never shrinks. A revoked thief can have one revocation verified and kept for each of its keys that the device holds: about 215 bytes of disk and 30 of memory for each, and a read and a lookup at each start. On a tight disk it can have them verified in every call.
A refused device that holds such junk hands it over once to each peer, after all else. [What is left](bug-481-a-revoked-thief-plants-revocations.md#what-is-left) is counted under bug 481.
