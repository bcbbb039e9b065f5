# Bug 2152: a short dip into the reserve stops the answers for good

**Found by** [an independent check](../failing-disks-check.md) of the fix of [bug 2012](bug-2012-the-home-uses-up-the-room.md), of which it is the rest. **Open.**

A device had 20 MiB free, so its home had an eighth of its room. Another program took 6 MiB for 25 seconds. The home then took all its room, since the disk was in its reserve anyway. Afterwards 2.7 MiB were free, and the device took no roster and refused about teams. That lasts until a person frees room. Release 0.2.0 is in that state from the start.

Nothing is lost, and the reason and the cure are true. Neither of these was built:

| option | why not |
| --- | --- |
| stay small in the reserve | A disk that goes on filling leaves the home 1.25 MiB, and a restart forgets the revocations beyond that. That is worse than a refusal |
| give the zeros back once that would end the reserve | It is the likeliest fix, but must tell such a home from one that always had its room, also after a restart |

The marked test is `nor_does_it_keep_a_disk_there_that_was_in_its_reserve_for_a_moment`.
