# Bug 4301: nobody was told of a stolen tablet's new key, if its revoker heard of the move afterwards

Status: fixed. Its rest was bug 4461.

**Found by** an independent check of the operator's tools. **Fixed,** with [bug 4461](bug-4461-the-log-does-not-show-who-knew.md).

A stale admin revoked a tablet at once, as the guide says. It had moved. One meeting later she allowed its new key, and nothing said so. That is the rest of [bug 514](bug-514-a-tablet-that-has-moved.md), which named later keys only in the moment of revoking.

`replaced_keys` now also gives `heard_late`: the trusted later keys of a key that this device revoked before it stored any word of a move. `status` and the console show them. None is revoked unasked, since a thief can name anyone's key. Whoever tidies away an old key knows of the move, and is not told. A note ends when the new key falls, or 30 days after the revocation's date, so a paper that is older gets none.

Calling a stale device's list incomplete was rejected: a fresh one can have missed the move too, and every `revoke` without a daemon would warn.

Tests: the two `test_whoever_…_the_move_…` in `test_earlier_keys.py`. The console's card has none. It costs one more lookup for each earlier key, and no refusal.
