# Bug 1722: two refusals name cures that a partial device cannot use

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-last-fixes.md). It is fixed.

- `revoke` of a subkey outside the kept scopes said to meet a device that knows the key, or to add its enrollment. No meeting brings that, and `add` refuses it.
- `accept` by a subkey whose `keep` lacks its sponsor's scope said to give the fact to a whole device.

Both now also name `keep`. No rule changed. `test_refusals_about_a_subkey_of_another_scope_name_a_cure_that_works` follows that advice.
