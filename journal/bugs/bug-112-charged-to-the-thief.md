# Bug 112: a thief had a carrier's revocation charged to a share that it had used up

Status: fixed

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

Charges were still forgotten at a restart, which became [bug 240](bug-240-a-new-share-at-each-restart.md). What a start finds in the slots is now charged to its carrier.

## The independent check

It read the fix and found no new fault. It agreed with that remainder, and did not stage it.
