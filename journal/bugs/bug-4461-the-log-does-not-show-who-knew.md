# Bug 4461: a revoker who hears of a move from a snapshot is not told of the new key

**Found by** an independent check of the fix of [bug 4301](bug-4301-a-move-heard-after-the-revocation.md), which left it. **Open.**

`heard_late` takes the order of the log for the order in which a person heard. That fails in three ways, and the device's new key stays trusted with no note:

- She revokes the old key, and is then provisioned from a snapshot that has the move.
- She knew of one move, but not of the next. `revoke` names only the key in between.
- Another admin has tidied the old key away, and that revocation came first. Her `revoke` signs nothing, and says only that a rescued device has a new key.

That fix also bred a note too many. After a wipe the revocations come back first, so an admin who only tidied a key away is told of its device's new key.

No fix was built. Without the order, every honest move would give a note for 30 days. To try: have the revoker record which later keys it was shown.

Marked test: `test_also_if_she_hears_of_it_from_a_snapshot`.
