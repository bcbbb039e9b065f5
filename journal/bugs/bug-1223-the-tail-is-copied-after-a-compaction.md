# Bug 1223: after a compaction, the second copy gets a revocation that the log lacks

Status: fixed

**Found by** [an independent check](../checks/durability-checked.md), in about one run in 60 of `store/many_threads.rs`. **Fixed.** It gave a false refusal, and no wrong yes.

After a compaction or a repair the second copy is written again, up to the log's end. That included the log's tail, which only the home has, if a revocation had just come on a full disk.
The next start found the copy ahead of the log, and made a sound store catch up and be confirmed again.

The copy now stops at the log's durable end there too, as it has elsewhere since [bug 878](bug-878-a-failed-provisioning-leaves-a-revocation-uncopied.md).

The test is `group_commit::a_revocation_on_a_full_disk_just_after_a_compaction_does_not_pass_for_a_loss`.
