# Bug 11021: a device says yes at the thaw of its disk, before it has read the revocation

Status: open (wrong yes). **A frozen disk.** A device refuses while its disk hangs. When the disk works again, the device says yes for a moment before it has stored a revocation that was offered meanwhile. Do not freeze the volume of a device that answers.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 says yes throughout. This is what the fix of [bug 11006](bug-11006-a-frozen-disk-says-yes.md) leaves, besides the first 10 seconds.

An ext4 volume was frozen for 14 s while a carrier called or a datagram was handed in. An app that kept asking got `no_room`, then `allowed` 66 and 73 times, and then `denied`.

**Cause.** `DiskWatch` clears as soon as any write returns.

**Not fixed.** The refusal should last until the intakes that were open during the hang have ended.

**Test.** None yet.
