# Bug 5100: the key that a request gave up was taken as its guardian

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.** The fix of bug 4305 left it.

A member was promoted with an invitation that named her team as guardians, herself among them. `join` erased that key, so the guardians could never reach their quorum.

**Cause.** The check read only stored words on moves, and not the request at hand.

**Fix.** [The review](bug-5101-a-second-sponsor-takes-a-revoked-guardian.md) counts the earlier keys of all the requests that it is given. `join`, `rescue` and the bindings refuse such a guardian, or a revoked one, before the secret is erased. They leave a cut-off one to the sponsor, since a device that needs a rescue may have missed a handover.

**Tests.** `test_nor_erases_the_key_that_is_to_guard_its_next`, and `the_key_that_a_request_gives_up_is_not_enrolled_as_its_guardian`.

**Cost.** She needs an invitation without her own key, or names her guardians herself.

An independent check reran the first case, and ran the bindings with a revoked guardian and with the old key: `test_not_for_a_guardian_that_is_revoked_or_is_the_old_key`.
