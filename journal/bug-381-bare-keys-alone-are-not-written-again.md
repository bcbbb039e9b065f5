# Bug 381: a removed spare is not written again for bare keys alone (open)

**Found by:** an independent check of the fixes of bugs 300 and 301.

## How it showed

A daemon declined 600 revocations, and later stored those that had slots. The others were left as bare keys. Then `store.revocations/` was removed under it, and 25 s later it was restarted. It said yes for 13 of 24 keys that were asked, and for none before the removal.

## Cause

Bare keys and a mark that are durable give maintenance no work, so nothing looks at the files until the next commit or the hourly check. It was so before those fixes too.

## Fix

None was tried. The timer of ten seconds also tells an app that the device waits for its disk, and each turn looks up every bare key. A thief's bare key may stay for good, so this needs a timer of its own that only looks for the files.
A restart before any such look is [bug 69](bug-69-what-was-ever-held.md).

## Test

`removed_files_are_made_again_for_bare_keys_alone` in `thieves/spare_overflow.rs` is expected to fail, and has a control.
