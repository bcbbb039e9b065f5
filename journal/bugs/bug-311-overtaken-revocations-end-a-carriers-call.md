# Bug 311: a thief's revocations ended a cut-off carrier's call

Status: fixed

**Found by:** an independent check of the fix of bug 20.

## How it showed

A stolen admin enrolled 20 phones with 90 apps each, and 230 with none. It revoked the apps, and then the phones. A cut-off tablet held all that, and an older revocation from another subtree.
On real daemons its peer hung up after 280 KB, and said yes for that key until a second call. With the phones left alone, one call did it.

## Cause

The peer asked for the apps while it trusted them. Each phone's revocation came first, so those of its apps were not new, and counted against the 256 KiB that a stranger may send.

## Fix

A revocation that was asked for does not count, if the named key is no longer trusted once it has come. So a key must still lose its trust for each, and a call names at most 8,192.

## Test

`revocations_that_were_asked_for_and_overtaken_…` in `thieves/revocations_cross/cut_off_behind.rs` fails without the fix. `a_revocation_that_leaves_the_named_key_trusted_…` holds the bound. The daemons now need one call.

## What it cost

A refused thief can send a revocation in vain, unverified, for each key that it names and then cuts off.

## The independent check

The case was run again on real daemons, and passed. The bound was only read, and is wide. A thief that can cut off 8,192 trusted keys with one revocation can then send about 11 MB, and draw that out for up to 10 s a key, which is most of a day.
It can do so in each call that has named those keys by then. It needs such a revocation anew each time, and nothing of that is verified or stored.
