# Bug 2152: a short dip into the reserve stops the answers for good

Status: fixed

**Found by** [an independent check](../checks/failing-disks-check.md) of the fix of [bug 2012](bug-2012-the-home-uses-up-the-room.md), of which it is the rest. **Fixed.**

A device had 20 MiB free, so its home had an eighth of its room. Another program took 6 MiB for 25 seconds. The home then took all its room, since the disk was in its reserve anyway. Afterwards 2.7 MiB were free, and the device took no roster and refused about teams. That lasts until a person frees room. Release 0.2.0 is in that state from the start.

A file that takes the rest of its room from the reserve now stops one byte short, so that its length tells it from one that always had its room, also after a restart. It gives those zeros back as soon as that ends the reserve with 0.6 MiB to spare. The device is then as it was before the dip.

To stay small in the reserve was rejected: a disk that goes on filling would leave the home 1.25 MiB, and a restart would forget the revocations beyond that.

**Cost.** Each dip writes 8.75 MiB, and maintenance looks every ten seconds while it lasts. Each file counted only its own zeros. So with a reserve above the default, where both can borrow from one volume, they [could keep the room](bug-3303-two-homes-keep-a-larger-reserve.md).

The test is `nor_does_it_keep_a_disk_there_that_was_in_its_reserve_for_a_moment`.
