# Bug 3383: a device that has caught up after a wipe calls its lists complete

**Found by** [a check of the fixes to the tools](../check-of-earlier-keys-and-gaps.md). **Open.** The fixes of [bug 2555](bug-2555-compact-hides-a-later-key.md) and [bug 3203](bug-3203-lists-hide-what-a-device-lacks.md) left it.

A tablet moves to a sponsor who is then revoked. Its old admin loses her store, and catches up. Cut-off facts do not travel, so she lacks what a compacted device does. Yet `later-keys` is empty and complete, `cut-off` and `devices` have no `gap`, and `revoke` warns of no new key. That key is cut off, and matters only if a handover brings it back.

Only a rebuilt store doubts. No fix was built. To doubt whenever an admin is revoked would make every `revoke` on every device warn for good, with no device left to ask. To try: note whether a store learnt of a revoked admin before it had caught up.

The marked test is `test_nor_if_a_wipe_did`, in `test_lacking_facts.py`.

A mark of the wipe would mend only that test. An admin who was merely away, and hears of the sponsor's revocation first, holds the same facts with no wipe. So does one whose tablet never moved. It was not built.
