# Bug 3322: after going back to 0.2.0, a device forgot all that it awaited

Status: fixed

**Found by** an independent check of the fix of [bug 775](bug-775-a-disk-that-shows-room-and-takes-nothing.md), which bred it. **Fixed.**

## How it showed

A gate's full disk declined a roster that removed a member. Once it had room, it refused as `fact_awaited`. It went back to 0.2.0, which awaits such a roster too, and said `allowed`. The field guide's way back gave the same, since the second copy has the list.

## Cause

The file `awaited` had a new kind of entry. Release 0.2.0 takes a list with one for damaged, and drops it with its awaited revocations and enrollments.

## Fix

Those entries lie in a last field, which 0.2.0 skips. A declined roster that has a place there is also listed as 0.2.0 did it, within the same 64 places. To list every version ran into the reserve, and failed `one_large_commit_does_not_run_on_into_the_reserve`.

## Test

`library/frozen/awaited.rs` reads the file with that release's types.

## What it cost

Up to 64 more entries. As in 0.2.0, `status` says partly stale for those even once a later version is in force. Release 0.2.0 does not await a roster that damage took, and drops the last field when it writes the list.
