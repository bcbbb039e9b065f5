# Bug 86: a cursor from before a wipe, a restore or a repair was taken for good

Status: no bug: the strength of a checksum, which the manual states

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

After a wipe, another revocation ended at the same byte of the log, and an app that went on from its cursor was never told of it. The same goes for a restore, and for a revocation that a repair finds before the cursor.

## Cause

A cursor was a bare position, and passed if a record ended there.

## Fix

A cursor is now that position and a check of 24 bits (`store/cursor.rs`). The check is made from the checksum of the record that ends there, which covers its nonce, and from the place of the last repair or compaction.
The store's id would not have done, since a restored copy has the same. Arrivals, events and exports all refuse a wrong one with `unknown_cursor`.

## Test

`library/store/faults/cursors.rs`. The case of the wipe was seen to fail without the fix. That of the repair had a mistake of its own then, and was not run without the fix again. The control keeps cursors across restarts, flushes and snapshots.

## Tests that were replaced

`audit.rs::progress_rises_to_the_whole_log` and the test of `release_memory` in `freshness.rs` took the status's cursor for the end of the log. They now ask the view for that, and assert the same.

## What it cost

A read of four bytes for each cursor. Every repair now voids cursors, as the documents always said. Beyond 512 MB of log, or after two compactions of any store, a cursor is above 2^53, so a client that rounds it gets `unknown_cursor`.

**Left:** one wrong cursor in 16 million passes. Records of an earlier format have no nonce, so there two histories with the same last record can pass for each other, unless that record ends a commit.

An independent check kept a cursor across [45 pairs of faults](bug-85-an-old-head-hid-a-loss.md#the-independent-check). It was refused or skipped nothing. The replaced tests are as strict.

## Why the rest has no test, and no fix

A cursor is a number below 2^63 in the API and the bindings, and its position takes 39 bits. A longer check would break their callers, and only make the chance smaller.
A test would need two stores whose checks collide. Nonces are secret and drawn at each start, so that takes about 5,000 stores on average, and 25,000 to be sure.

## Decided

Any checksum lets some wrong value pass. To lengthen this one would change every caller's type, for a chance of one in 16 million after a wipe, a restore or a repair. The manual states that chance where it describes cursors.
