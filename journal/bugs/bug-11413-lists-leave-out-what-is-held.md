# Bug 11413: two lists left out what the device held

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

A driver imported the revocation of a tablet whose enrollment it lacked, and `list revocations` was empty and complete. `list devices --scope` left out a device's teams outside that scope.

**Cause.** The first list took only keys that were known to be members. The second read the rosters of the listed scope alone.

**Fix.** A revoked key without an enrollment is listed with no role, unless its revoker is revoked and nothing shows that the key was a member. The column `teams` is made from all rosters, page by page.

**Cost.** The list can show a subkey whose enrollment is not held, and the keys that a thief has made up and revoked, until that thief is revoked. A revocation by a revoked signer of a key that was never enrolled here is still left out. That stays open as [bug 11914](bug-11914-a-revoked-signers-revocation-is-not-listed.md).

**Test.** `test_a_revocation_whose_enrollment_has_not_come` and `test_a_team_outside_the_listed_scope` in `honest_refusals/test_whole_lists.py`.
