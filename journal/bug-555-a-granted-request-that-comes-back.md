# Bug 555: the old key lives on if a granted request comes back from a backup

**Found by:** an independent check of the fix of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md).

**Open.** No fix was tried.

## How it showed

That fix brought it. A depot was backed up while a request was open, which was then granted. Before it had heard so, it made another. It lost `secret.key` and `request`, and the restore brought back those of the first request. It met the root, and worked with that key, which was trusted.
Its old key was neither erased nor revoked, through further meetings. Before that fix it was both.

## Cause

The old key's line names both requests' keys. `Note::outlasted` concludes that the first never took its place, and that overrules both the line and the sponsor's fact in `end_if_replaced`.

## Test

`test_a_granted_request_that_comes_back_…` in `test_key_order_limits.py` is expected to fail.
