# Bug 1544: every start takes seconds while the home stands in for the second copy

Status: open (cost). If a device has lost its second copy of the revocations, and its disk is too full to write a new one, each start takes seconds. Free some space.

**Found by** [an independent check](../checks/check-of-the-radio.md). **Open,** and made smaller.

At 3 million facts, the second copy was removed and its disk filled. The home took 2.7 MB, nearly all of it names. New revocations still took 50 ms or less, memory peaked at 46 MiB, and the home emptied once there was room.
But each start, and each command on the stopped device, took 12 s of processor time instead of 0.02.

A third of that was the standing in itself. Every start read all the revocations again, and went through all names for each batch of 512. It now passes over the named keys in the index, so a bad sector under one of those no longer stops the answers either.

The rest is the search for the subtrees of the named keys, for which the device is no witness. It now stops at a key that is revoked, but still reads one enrollment for each name. A start now takes 5 s, and the one that writes the copy again 20 s.
The index has only the start of an enrolled key, so it cannot tell that a name stands for no other key than a revoked one. To skip the read, the home's file would need a further kind of name, for revocations that the log has.

Those names also take room. About 3.7 MB are left, where a stolen coordinator can make 4.6, and at 30 million facts none would be. The alarm then comes sooner.

Test of the part that is fixed: `a_later_start_does_not_read_again_what_the_wal_stands_in_for`. The marked one, `nor_of_the_store_while_more_names_stand_in_for_that`, counts the reads.

## A second look

It was left, and nothing new was measured. The read is what shows that a name hides no trusted key, so skipping it could make the device a witness for one. A safe skip changes the home's format, to save 5 s in a state that takes two faults.
