# Bug 112: a thief had a carrier's revocation charged to a share that it had used up

**Found by:** an independent check of the fix of bug 7.

## How it showed

During a repair, a thief sent an honest revocation among its junk. A carrier then brought the same one. Later entries pushed it out, it left no key, and the device said yes for the stolen tablet.
The same happened if the device restarted after the carrier's call, and the thief called once without a chain and once with.

That was shown on the library, with a thief that speaks the protocol by hand. An unchanged daemon as the thief did not show it, probably because it also announces that revocation.

## Cause

A revocation was charged to whoever brought it first. After a restart it was charged to the strangers, whom any thief can join.

## Fix

When a second carrier brings one that is held, its key gets a place at once, on that carrier's account. What a start finds in the slots is charged to nobody.

## Test

`thieves/spare_shares.rs`. Both cases were seen to fail without the fix, and their controls to pass.

## What it cost

Each restart can give up to 256 places for keys to junk.

**Left, by reading, with no test:** charges are forgotten at a restart, so over about ten restarts in one repair a thief can fill all the places. A stolen root pays for none, and can at once. What a start found in the slots is then lost, and the device only has to catch up again.

## The independent check

It read the fix and found no new fault. It agrees with the remainder above, and did not stage it. A cure would have to keep the payers of each key and the carrier of each slot in the file.
