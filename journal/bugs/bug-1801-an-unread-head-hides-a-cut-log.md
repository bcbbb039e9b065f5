# Bug 1801: a copy of the head that cannot be read hides a cut log

Status: fixed

**Found by** [the simulator](../checks/the-last-100000-seeds.md): seed 1800030426. **Fixed.** It is another way into [bug 85](bug-85-an-old-head-hid-a-loss.md), and takes five faults.

1. The head's file is cut short. A short file has its second copy at byte 4,096, so the next start writes one there. It then moves that to its own block, and leaves the old bytes.
2. Later a commit of seven facts is acknowledged, and the file is cut short again. So the old bytes count as its second copy.
3. A power cut leaves the third copy old too, since that is never synced.
4. The log loses its last 19 bytes.
5. At the next start, all five tries to read the head's first copy fail.

`Head::read` passes over a copy that it cannot read, and takes the newest of the others. So the damaged commit passes for a torn write, and is dropped whole. **Six acknowledged enrollments are lost, although their records were intact.**

The commit's revocation came back from the home. With the one failing check skipped, the rest of the seed passed both judges, one of which demands that a loss is noticed. By the code, a commit with no revocation would be lost unnoticed, as in bug 85.

Line 1 of [the contract](../../docs/promises.md) does not cover files that are cut short, so its judge passes the seed. But this loss is not forced: the move could erase the old copy. That was not tried.
By the code, a store of an earlier format has that old copy too, and so needs one fault fewer.

Its test is `a_cut_log_costs_only_its_last_record_although_the_head_cannot_be_read`.

## Fix

`Head::read` says whether it is sure. It is not if the third copy cannot be read, or if a short file has only its second copy. A start that then finds part of a commit reads the head again, and takes that part for damage if it is still not sure (`check_torn` in `store/opening.rs`). The repair keeps the intact records, and the device catches up.

Erasing the old copy would not help the stores that have it already. A first version also doubted a long file with one unreadable copy, and seed 123 of `--at-home` showed that to be needless: a commit is in both before it is acknowledged.

`a_cut_log_is_noticed_though_the_only_new_copy_of_the_head_cannot_be_read` stages it without a seed.

## What it cost

A power cut in a commit, beside a bad sector under `acknowledged`, now costs a repair and a meeting. So the simulator's `NoFalseDamage` counts that sector as harm, as it does one of the log.
