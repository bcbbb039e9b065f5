# Bug 350: one revoked key that fitted hid all that a peer held back

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

On real daemons. A team had no room for a large roster, but some for enrollments. Its admin held 700 revoked keys, and sent 257. After a raise and a meeting with a device that had not heard, the other 443 got a yes. In the library, 12 of 20 did between two full devices.

## Cause

The device noticed that revocations were missing only if its list of 256 overflowed, or if it declined eight. Those that fitted counted for the sender, and not for the device.

## Fix

It counts every revoked key that is new to it in a full subtree, as the sender does (`meeting/full.rs`). At eight from a peer that is full too it awaits the rest below their sponsors. At 257 it does so in the busiest subtree among them, as the list would have, so that a deputy's flood makes no key of its admin wait.

This count has since been replaced by [the account](bug-412-more-than-eight-sponsors.md#fix).

## Test

`the_rest_are_awaited_although_…` in `meetings/same_facts/no_room/unnamed.rs`, both of which failed before. On real daemons the 443 are now refused. `a_deputys_flood_from_a_carrier_with_room_…` guards the admin's keys.

## What it cost

The wait of one period now also follows if the eight or 257 fitted.

## An independent check

It ran meetings in the library and on real daemons. The wait held for 270 to 400 revoked keys of one admin and for eight tablets, and in the library for a full tablet in a full team and for an admin's 200 beside a deputy's 300. It found bugs 410 and 412, in which a revoked key still gets a yes.
