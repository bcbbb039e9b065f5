# Bug 555: the old key lives on if a granted request comes back from a backup

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** an independent check of the fix of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md).

**Open.** The fix below caused [bug 600](bug-600-a-superfluous-key-ends-the-one-in-use.md), which is worse, and was undone. The device sees the same files and facts whether the restored key is good or its revocation has not arrived yet.

## How it showed

That fix brought it. A depot was backed up while a request was open, which was then granted. Before it had heard so, it made another. It lost `secret.key` and `request`, and the restore brought back those of the first request. It met the root, and worked with that key, which was trusted.
Its old key was neither erased nor revoked, through further meetings. Before that fix it was both.

## Cause

The old key's line names both requests' keys. `Note::outlasted` concludes that the first never took its place, and that overrules both the line and the sponsor's fact in `end_if_replaced`.

## The fix that was undone

A key on the old key's line is later than it, wherever it stands on that line. One that the device had given up, and that has come back, ends the old key while it is trusted. If it has been revoked as superfluous, the old key may be the one in use, and stays.

## Test

`test_a_granted_request_that_comes_back_…` in `test_key_order_limits.py` is expected to fail. `test_one_that_was_revoked_as_superfluous_…` guards the other side.

## How it ended

The folder holds only the secret that came back, and `status` shows the old key to the admins above it: see [one secret](../decisions/one-secret.md).
