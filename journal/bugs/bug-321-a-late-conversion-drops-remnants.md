# Bug 321: a late conversion dropped the records that waited for lost enrollments

Status: fixed

**Found by:** an independent check of the fix of bug 207, whose journal had named it as a limit.

## How it showed

A store of the earlier release was upgraded on a disk with too little room to rewrite its log. It then took a roster that it alone held, and lost a sector of enrollments together with its index and its card files.
After the repair it was restarted, now with room. The roster never came back. Without that restart it did. A lost file of the log can itself make the room.

## Cause

The start rewrote the log, which drops its gaps as a compaction does (`store/conversion.rs`). Only `compact` first asked for [remnants](bug-207-a-thief-uses-up-the-search.md).

## Fix

The rewriting is left to a later start while a remnant can be taken back, or while one lacks an enrollment and the device has not caught up (`Store::has_undecodable_to_keep`). A forged or unauthorised one does not count as one that can be taken back.

## Test

`the_room_that_comes_later_costs_no_record_that_waits_for_a_lost_enrollment` in `library/frozen/conversion.rs` was seen to fail without the fix.
With real daemons the roster came back, and the next start converted the store.

## What it cost

Such a start reads the gaps. The store keeps its earlier records for longer, and also while a gap cannot be read.

## The independent check

It ran the daemons again, with the same result, and only read the rest. The start and maintenance judge a remnant by the same rule, and maintenance takes whatever passes, so no planted record puts the conversion off for good.
It waits for as long as a gap cannot be read, or the device has not caught up. It also waits for the next pass if a lost member has come back only as a subkey, since that asks for no pass. The store works meanwhile.
