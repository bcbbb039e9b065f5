# Bug 381: a removed spare was not written again for bare keys alone

Status: fixed

**Found by:** an independent check of the fixes of bugs 300 and 301.

## How it showed

A daemon declined 600 revocations, and later stored those that had slots. The others were left as bare keys. Then `store.revocations/` was removed under it, and 25 s later it was restarted. It said yes for 13 of 24 keys that were asked, and for none before the removal.

## Cause

Bare keys and a mark that are durable gave maintenance no work, so nothing looked at the files until the next commit or the hourly check. It was so before those fixes too.

## Fix

While the spare holds bare keys or a mark, maintenance is due every ten seconds, and `next_check_in` says so. That is a timer of its own, so the device does not claim to wait for its disk.
A restart within those seconds is [bug 69](bug-69-what-was-ever-held.md).

## Test

`removed_files_are_made_again_for_bare_keys_alone` in `thieves/spare_overflow.rs` was an expected failure, and passes unchanged. `bare_keys_alone_wake_an_app_…` checks the timer, and that it ends.
The real daemon's case was run again: 13 of 24 keys got a yes without the fix, and none with it.

## What it cost

Such a device wakes every ten seconds, and looks up each bare key, as it already does after each commit. A thief's bare key keeps that up until its revocation is stored.
