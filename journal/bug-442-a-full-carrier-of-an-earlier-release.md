# Bug 442: revocations stay with a full carrier of an earlier release

**Found by:** the fix of [bug 441](bug-441-a-carrier-that-is-full.md), of which it is the rest.

**Open.**

## How it showed

By reading, and with a peer that speaks the protocol by hand. A subtree is full on the carrier and not on the device, and the meeting leaves it out. The device gets the revocations of the keys that it trusts there, and perhaps no others. It can later trust one of those on the word of a device that has not heard.

## Why it is not fixed

The carrier gives no account and does not know the search. As the leader it alone decides what is asked about, and a probe needs the key. As the follower it could be asked about the marks, which would mend half of such meetings. That was not tried.

The device could wait instead. But any stolen tablet can say what that carrier says, of any subtree, and would so stop the new keys of the whole network. Upgrading the carrier ends it, and so does a raise that reaches it.

## Test

`nothing_stays_with_a_full_carrier_of_an_earlier_release` in `thieves/revoked_in.rs` is expected to fail.
