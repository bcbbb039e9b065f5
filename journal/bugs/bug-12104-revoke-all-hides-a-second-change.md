# Bug 12104: `revoke-all` did not tell of a second change

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0. It was missed by the fix of [bug 11400](bug-11400-revoke-signs-although-its-preview-has-changed.md).

The facts changed twice while the command asked. It printed the outdated account, and did not warn of a listed tablet's new key.

**Cause.** The result was made from the plan that had been agreed to, and not from the last look.

**Fix.** The result comes from the last look. If that would revoke a key that was not shown, the agreed plan stands, with the last look's later keys. No refusal is added.

**Test.** `test_a_new_key_that_comes_with_the_second_change` in `nothing_unasked/test_revoke_all_accounts.py`.
