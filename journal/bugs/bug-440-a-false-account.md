# Bug 440: a thief's false account makes honest keys wait

Status: open (stall). A thief can falsely report that a full subtree holds further revoked keys. The device then refuses questions about keys that are enrolled there later, until the subtree has had room for one period.

**Found by:** an attack on the fix of bug 412, by its author.

**Open.**

## How it showed

Only in the library, with a peer that speaks the protocol by hand. A stolen deputy filled its team on a device, and said that it held unnamed revoked keys below its admin. It was then revoked, and the device still refused about the admin's next key. Any thief can do the same in a subtree that is full for another reason, also by passing for an earlier release.

## Cause

The device cannot check [the account](bug-412-more-than-eight-sponsors.md#fix). The harm is bounded: only in a subtree that has declined a verified fact, only for keys that are enrolled later, and until there has been room for one period.

## Why it is not fixed

The wait could end when the peer that caused it is revoked. But the device cannot tell that peer from an honest carrier that is stolen or retired afterwards, and would then say yes for the keys that this one held back. That is worse, and so is undoing the fix.

No proof can be demanded while earlier releases are met. Take an honest deputy of an earlier release whose facts fill the team, which holds a revocation that it does not send, and which is stolen the next day. A thief that holds none can send the very same bytes. The device sees one history, so it either waits in both cases or gives a wrong yes in the first. Proofs in the account would bind only a thief that chose to give one, so none was built.

## Test

`a_deputys_own_false_account_…` in `thieves/witnesses/revoked_in.rs` is expected to fail. `it_counts_only_where_the_device_has_no_room` holds the bound.

## Since release 0.1.0

Nobody can pass for an earlier release any more, and one deputy can no longer fill its team unless its sponsor has stated a figure for it. A false account in a subtree that is full still makes keys wait. An account of 0.1.0 carries no proof either, so the argument above holds for it.

## Measured, and left

| the deputy | its team's next key |
| --- | --- |
| has a stated figure, fills the team, and gives no false account | does not wait |
| has no figure, floods, and gives the false account | does not wait, since it cannot fill the team |
| has a figure, fills the team, and gives the false account | waits for 24 hours after the deputy is revoked, which is one period |

In each case the team's earlier key that was asked about got a yes, and another team's new key did not wait. So it ends by itself, and promise 10 holds. The keys that wait lie outside the thief's own subtree, which breaks promise 11. Limit E covers only the time for which the team is full, and not the period after it.
It stays, by the two histories above: any rule that ends this wait gives a wrong yes in the other. That argument would make it a limit, once someone else has checked it.
