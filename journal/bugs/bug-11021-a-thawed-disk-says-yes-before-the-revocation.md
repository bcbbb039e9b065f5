# Bug 11021: a device says yes at the thaw of its disk, before it has read the revocation

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 says yes throughout. This is what the fix of [bug 11006](bug-11006-a-frozen-disk-says-yes.md) left, besides the first 10 seconds.

An ext4 volume was frozen for 14 s while a carrier called or a datagram was handed in. An app that kept asking got `no_room`, then `allowed` 66 and 73 times, and then `denied`.

**Cause.** `DiskWatch` cleared as soon as any write returned. A question also looked for open intakes only after it had read the verdicts, so one that ended in between was missed.

**Fix.** The refusal lasts while an intake is open that began before the disk went on, for 10 s at most. The bound keeps a peer from prolonging it with an open meeting. A question looks for such intakes before it reads anything else.

**Test.** `nor_when_that_disk_goes_on_before_what_arrived_has_been_read`.

**Cost.** After a hang of 10 s or more, up to 10 s more of refusals, while a meeting from before is still open. Otherwise none.
