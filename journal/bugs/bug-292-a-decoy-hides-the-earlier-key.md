# Bug 292: a thief's decoy hid a device's earlier key

Status: fixed, but for [bug 12802](bug-12802-decoys-that-arrive-first.md).

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## How it showed

A thief had a tablet that had just moved, and any admin's key. With the bindings it made a second request for the tablet's new key, which named a made-up earlier key, and enrolled that as an admin.
The root's `revoke` showed only the decoy, and the real old key stayed trusted.

## Cause

The search stopped at the first sponsor that said anything, and enrollments as an admin come first. Among one sponsor's facts it took the first in the index, so her thief could also outbid her word.

## Fix

It gives a key from each of four sponsors, taken in turns down the tree. Of one sponsor's facts it takes the first to have come.

## Test

`a_thiefs_decoys_do_not_hide_the_earlier_key` in `library/device/retiring.rs` has both ways, and fails without the fix. The case above now passes with the real programs.

## What it cost

`revoke` may show decoys beside the real key. The most that it reads is unchanged, so some hiding is left, as found by reading: by 256 enrollments of the new key, by thieves in four branches,
by 16,000 facts of a stolen sponsor or one that arrives before her own, and of the key before the earlier one. The sponsor still ends the old key when it hears.

## An independent check

It read the change and ran its test, and found nothing. It made no attack of its own.

## Measured

Stolen admins had puppets enroll the new key again, each with a decoy. Each row is 20 sets of keys, in the library.

| stolen admins, in separate branches | puppets of each | the earlier key is hidden | and the search says that it is complete |
| --- | --- | --- | --- |
| 1 or 3 | 1 or 20 | 0 | |
| 1 | 300 | 20 | 0 |
| 4, 5 or 8 | 1 | 20 | 0 |

So one thief can hide it, but not in silence. A stolen sponsor's own facts were not tried. Since [one secret](../decisions/one-secret.md), no sponsor ends the old key unasked.

## The first sponsor is always asked

The search now also reads the sponsor whose enrollment of the key the device has held longest. A thief has the key only after the move, so that is usually the real one. `no_number_of_later_decoys_hides_it` has one thief with 300 puppets, and eight thieves, and failed for both before. The search reads at most five sponsors, where it read four.
