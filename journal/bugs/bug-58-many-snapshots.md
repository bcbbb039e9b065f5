# Bug 58: the 500th snapshot failed

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

With 1,024 files allowed, the 500th snapshot of a daemon failed with "Too many open files", and so did all after it.

## Cause

Each snapshot began a new segment of the log, and the store holds every segment open.

## Fix

Once there are 16 segments, a snapshot closes the current one only if that is half as large as all the others together. Otherwise it copies it. So the number of segments grows with the logarithm of the log's size. The conversion to format 14 joins those of an older store.

## Test

`cli/snapshots.rs::a_device_can_take_any_number_of_snapshots`. `library/store/snapshots.rs::many_snapshots_leave_few_files_and_each_holds_all` provisions a device from each of 100.

## What it cost

After the sixteenth, a snapshot may copy up to a third of the log instead of sharing it.

## The independent check

The library's test fails without the fix. A daemon took 60 snapshots while it signed 400 rosters, and devices that were provisioned from 21 of them passed their audits. A store of the earlier release with 31 segments had two after its conversion, and its last snapshot was unchanged. Nothing broke.
