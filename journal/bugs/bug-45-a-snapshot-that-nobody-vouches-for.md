# Bug 45: a snapshot that nobody vouched for left a fleet stale for good

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A founder was provisioned from the snapshot of an admin that had met nobody. It was the fleet's only witness, and was no longer caught up. No meeting could cure that.

## Cause
The new store replaces the old one, and has caught up only if a confirmed device signed the snapshot.

## Fix
`provision` refuses such a snapshot if the device has caught up, changes nothing, and says where to get another.

## Test
`test_hurried_use.Snapshots`.

## What it cost
A device that has caught up gets those facts by `export` and `import`, or by a meeting.

## The independent check
The change was read, and its test was run again. Nothing broke.
