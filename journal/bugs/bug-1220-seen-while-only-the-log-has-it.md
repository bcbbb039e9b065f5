# Bug 1220: a revocation is listed while only the log has it

Status: fixed

**Found by** [an independent check](../checks/durability-checked.md). **Fixed.** It broke line 3 of [the contract](../../docs/promises.md).

## What happened

A commit with a revocation and other facts became visible once the log and the head were durable. If the second copy was busy or failed, the home got the revocation only after that.
Its own caller waited for the home. But an app could list it meanwhile, and a second carrier found it held, and acknowledged it. A power cut and a lost, old or damaged log then took it back.

The order is older than group commit. No test saw it, since each had one caller, and so has the simulator. With ten callers, 20 of about 1,000 power cuts forgot a listed revocation, and 3 of them an acknowledged one.

## The fix

The home is written before the commit is made visible. The same load then forgot none. Such a revocation is in force one sync later, as it also is on a device with no second folder.

| option | why not |
| --- | --- |
| wait for the second copy | Its restore holds that lock while it waits for commits |
| write the home beside the head | It would have to be taken back if the head fails, and the home's and the seals' locks would be taken in both orders |

`group_commit::a_revocation_that_the_second_copy_has_not_taken_is_not_seen_before_it_is_in_two_files` shows it with one thread, and `many_threads` under load.

## A full home

If the home has no room for all of the commit's revocations either, the second copy was still written only after they were visible. That took a flood, a busy or failing copy, a crash within that wait, and harm to the log.

They are now appended to the copy before they are visible, whatever its state, if its lock is free. If it is busy or fails, the home gets their names first. Names alone would have been simpler, but a provisioning would then fill the home with them.
The copy may so get a revocation twice, until it is next written anew. The test is `revocations_with_no_room_in_wal_are_not_seen_before_they_are_in_the_second_folder`.
