# Bug 621: a thief's later puppets take the places of its team

**Found by:** an independent check of the fix of bug [481](bug-481-a-revoked-thief-plants-revocations.md), which caused it.

**Open.**

## How it shows

An admin enrolls 16 tablets, and its thief later 3,000 puppets. A depot hears of them all in one honest meeting, and then of the fall. The thief hands over revocations of puppets, and a tablet then those of the 16. About 15 stay behind, and get a yes once a live sponsor enrolls them again. The tablet is not told.
The promises said that the first 32 keys that the fallen one enrolled are taken. They now say what the code does, which is no fix. A thief that reaches a device before its team's enrollments do needs only 64 puppets.

## Cause

`FallenRoom::new` in `ingest/orphans/fallen_room.rs` takes the first 32 in this device's own log. A large sync does not keep the order of signing, and a thief chooses its own.

## Test

`FirstEnrolled` in `processes/test_cut_off_room.py`. In its control the depot hears of the team before the puppets.

## Why it stays open

No fix was built. A puppet's enrollment has the same signer as a teammate's, and the thief can give it any date. So a device that hears of both at once cannot tell them apart, and any bounded room can be filled with puppets.

## Why the bound stays

Bug 481 was worse. Any revoked thief could, alone and in 20 s, give a device work for 750 meetings on a poor link, which spread to its peers. On a tight disk it used up the reserve, so that revocations of trusted keys anywhere in the network were declined.
This bug gives a wrong yes, but only for a key in the thief's own subtree, which is cut off and gets no yes by itself. It also needs that only refused devices have brought that key's revocation, and that a live sponsor enrolls the lost key again. Before the fix of bug 314 every such revocation stayed behind.
