# Bug 11002: a device that knew itself to be revoked said yes while an import committed

Status: fixed.

**Found by** an independent check of the clients. A meeting brought a depot its own revocation during a commit of 65,000 facts. The depot called its own key untrusted, and still allowed members about 850 times.

**Cause.** `is_excluded` and `has_lost_membership` read the unstored revocations, but not those that are in force ahead of their commit. Only 2 of 20 callers read both.

**Fix.** Both now go by [one reading](../decisions/one-reading.md), which unites the two.

**Test.** `a_device_whose_own_revocation_is_ahead_says_yes_to_nobody`.
