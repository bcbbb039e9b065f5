# Bug 538: no event said that a full disk had room again

Status: fixed

**Found by:** a tester of the clients.

## How it showed

Another program filled the disk and freed it. The stream and an app's listener heard that it was full, and nothing more until some other change.

## Cause

Nothing wakes a watcher for free space.

## Fix

While the disk is full, a watcher asks to be polled every five seconds.

## Test

`a_watcher_of_a_full_disk_looks_for_room_by_itself` in `meetings/events.rs`.

## What it cost

Those wakeups, only while the disk is full and somebody listens.
