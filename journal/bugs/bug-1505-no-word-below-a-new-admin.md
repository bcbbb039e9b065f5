# Bug 1505: a partial caller gave no word below an admin that was new to it

Status: fixed

**Found by:** the history checker, in [an independent check](../checks/partial-check.md).

A phone refused its team with `not_agreed`, just after a meeting that had reconciled all that both keep. As the leader it had asked about an admin's rosters before the caller had that admin's enrollment.
The caller did not know yet that it keeps them, and so did not vouch. The span was agreed, and never asked about again.

The leader already counts no word beyond what the peer keeps, and release 0.1.0 gets no answer there. So the follower's own check is deleted.

The judge had flagged that refusal for a wrong reason, and was silent once that was mended. The record still showed a meeting that should have counted.
The test is `test_a_caller_is_a_witness_also_below_an_admin_that_it_first_hears_of_in_that_meeting`.
