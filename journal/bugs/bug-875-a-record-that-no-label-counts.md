# Bug 875: a device with one disk loses an acknowledged revocation and does not notice

Status: fixed

**Found by:** the simulator (seeds 882003811 and 882003893 with `--at-home`, at the time), as `LossNoticed`.

## How it shows
A device with no second disk writes a revocation into its home, and then its disk takes no further write. The revocation is acknowledged. After a restart a bad sector hides the record. The key is no longer revoked, and the device still counts as caught up.

## Cause
The label counts the records that must be found. A failed write of it was passed over, since another file has a label too. A lone file has no other.

## Fix
For a lone file that write must succeed, or the save fails. The revocation then needs the log, and otherwise is not acknowledged, and its key is doubted.

## Test
`a_lone_wal_acknowledges_nothing_that_its_label_does_not_count`
