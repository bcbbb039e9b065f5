# Bug 5501: an old store's first commit passed for damage if it was torn

Status: fixed

**Found by** the test `after_a_kill_or_a_power_loss_at_any_step_a_question_sees_all_or_nothing`, which is unchanged. **Fixed.** The fix of [bug 4350](bug-4350-an-old-store-is-still-declared-current.md) bred it.

That fix left the second folder's acknowledgement of the longer log until a commit had ended. So a torn commit seemed to have been acknowledged, and the store needed a repair.

The acknowledgement is now set back, and synced, before the first commit writes.

**Cost.** One write and one sync after a restore. If that commit fails, and the same backup is restored again, `declare-current` takes the operator's word as it did before the fix of bug 4350.
