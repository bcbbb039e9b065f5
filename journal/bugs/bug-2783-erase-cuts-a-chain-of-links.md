# Bug 2783: `key --erase` removes a link through which `secret.key` leads

Status: fixed

**Found by** an independent check of the corrections to the tools. **Fixed.**

The fix of [bug 2500](bug-2500-a-linked-key-stays-behind.md) bred it, and that of [bug 2551](bug-2551-erase-takes-the-present-secret.md) missed it. Release 0.2.0 does not have it.

`secret.key` is a link to `retired-KEY.key`, itself a link to another volume. After a move, `key --erase KEY` removes the middle link. `key` then fails with "holds other files; give the device a new or empty folder". The secret is still on its volume.

`erase_leftover_secret` refuses only a leftover that is no link. The likely fix is to refuse any that lies on the way from `secret.key`. It was not tried.

Marked test: `test_a_leftover_link_through_which_the_key_is_linked_is_not_erased`.

`key --erase` now refuses every name through which `secret.key` leads, and the test is no longer marked. Nobody else has checked that.
