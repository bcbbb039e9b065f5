# Bug 11003: a revoked key was denied as not on the roster while an import committed

Status: fixed.

**Found by** an independent check of the clients. `check_access` gave the reason `not_on_roster`, which says that the key is trusted.

**Cause.** That of [bug 11002](bug-11002-own-revocation-ahead-of-its-commit.md): the reason came from the store's standing alone.

**Fix.** The standing of [one reading](../decisions/one-reading.md) counts a key that is ahead as revoked.

**Test.** `its_key_is_denied_as_revoked_and_a_live_keys_connection_waits_for_nothing`.
