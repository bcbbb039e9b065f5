# Bug 11914: `list revocations` leaves out a revoked signer's revocation of an unknown key

Status: open (cost). `list revocations` leaves out a revoked key if the device has never held its enrollment, and its revoker is revoked too. The revocation is in force all the same. Use `explain` to ask about such a key.

**Found by** reading, during the fix of [bug 11413](bug-11413-lists-leave-out-what-is-held.md).

**Cause.** Nothing shows that such a key was ever a member. The list leaves it out so that a revoked thief's made-up keys do not fill it, and cannot tell an honest one from those.

**Not fixed.** No fix has been attempted yet.

**Test.** `test_a_revoked_admins_revocation_of_a_key_that_was_never_enrolled_here` in `processes/honest_refusals/test_lists_that_say_too_little.py` is marked.
