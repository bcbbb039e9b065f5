# Bug 442: revocations stay with a full carrier of an earlier release

Status: ended: [such a peer gets no exchange](../decisions/older-peers.md)

**Found by:** the fix of [bug 441](bug-441-a-carrier-that-is-full.md), of which it is the rest.

**Fixed if the carrier dials. Otherwise open.**

## How it showed

By reading, and with a peer that speaks the protocol by hand. A subtree is full on the carrier and not on the device, and the meeting leaves it out. The device gets the revocations of the keys that it trusts there, and perhaps no others. It can later trust one of those on the word of a device that has not heard.
With a real daemon of d65c0dc, three meetings left 1,500 of 1,800 revoked keys behind if it dialed, and 1,116 if it was dialed.

## Cause

The carrier gives no account and does not know the search of marks.

## Fix

A carrier that dials is the follower, and answers a question about any span. So once the device has finished as the leader, it makes the same search with `Ask` and `Want` (`meeting/earlier_marks.rs`), in all that is left out and has room on its own side. It has the same queue and turns, passes over a part only by its fingerprint, and agrees on nothing.

## What it cost

No new message. That release lists only 32 marks at a time, so the search takes about two round trips for so many that are lacked. A meeting that ends sooner is cut at the device, so [bug 443](bug-443-a-search-of-marks-that-never-ends.md) now reaches such meetings too. The carrier may still call it partial.

## What stays open

A carrier that is dialed leads. It alone decides what is asked about, a probe needs the key, and it leaves the subtree out as soon as it declines one fact there. The device cannot avoid that by holding its facts back, since the carrier may find out only then that it is full.

- The device could make it take the subtree up again, by naming a subtree as full and then as having room. But the carrier would then want the device's facts, never agree, and divide the subtree down to its last difference in every meeting, ahead of the orphans. That was not built, so this half is hard, and not shown to be forced.
- The device could wait instead. But any stolen tablet can say what that carrier says, of any subtree, and would so stop the new keys of the whole network.

A call by the carrier ends it, and so do its upgrade and a raise that reaches it.

## Test

`a_full_carrier_of_an_earlier_release_that_dials_…` in `thieves/witnesses/revoked_in.rs`. `nothing_stays_with_a_full_carrier_of_an_earlier_release`, in which the device dials, is expected to fail.

## Ended

Such a carrier now gets no exchange, and is no witness: see [older peers](../decisions/older-peers.md).
