# Bug 11204: a store that is put back after another copy has run forgets removals

Status: fixed.

**Found by** an independent check of the store, on real daemons.

An operator moved `store/` aside, tried a backup, which took a removal, and moved the first store back. Its log was the longer one. The depot counted as confirmed, and allowed the removed member.

**Cause.** The second folder's head was compared with the log only if the store was known to be a copy, and a renamed folder is none.

**Fix.** A head that is not a point of this log is a loss. If the log has been compacted or repaired since, so that nobody can tell, the store is checked against the names of rosters. See [the decision](../decisions/one-decision-at-a-start.md).

**Tests.** `a_longer_log_that_has_diverged_is_a_loss`, `a_store_that_was_compacted_and_is_put_back_is_checked_against_the_names`, and `a_power_loss_in_a_compaction_is_taken_for_no_loss` against needless refusals.

**Cost.** A device must catch up again if a commit failed after its second folder had taken the head, and that folder took no further write before a restart.
