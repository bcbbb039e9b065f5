# Bug 2150: copies of the store ate the disk's reserve, and the answers stopped

Status: fixed

**Found by** an independent check of the fix of [bug 2001](bug-2001-a-snapshot-shared-the-live-log.md), which bred it. **Fixed.**

## How it showed

A snapshot of 47 MB went to the store's own disk, which had 55 MB free. It succeeded, and the device then took no roster and refused about teams. The same came of an upgrade from 0.1.0 beside an old snapshot, with 45 MB free.

## Cause

Links took no room, and the copies that replaced them do. A snapshot did not look at the reserve. A start that sets linked files free did, but not at the 21 MB that the home was about to take.

## Fix

Both leave the reserve free, and a quarter of it again for new facts. A snapshot that would not is refused as `disk_full` before it writes anything. A store of an earlier format also leaves the room of its home. One of 0.2.0 has that already.

To copy first and undo it if the disk is then low would need no comparison of volumes, but would stop the answers meanwhile.

The tests are in `library/store/room_for_copies.rs`.

## What it cost

A snapshot on the store's volume needs 20 MiB more than its size. A linked file stays shared, with a warning, unless its copy leaves 20 MiB free, or 40 at an upgrade from 0.1.0. That was 16. Each start tries again.

**Left:** two volumes that draw on one pool, such as subvolumes of btrfs, count as separate.
