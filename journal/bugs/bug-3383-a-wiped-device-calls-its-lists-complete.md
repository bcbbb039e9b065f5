# Bug 3383: a device that caught up after an admin fell called its lists complete

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Partly fixed.** The fixes of [bug 2555](bug-2555-compact-hides-a-later-key.md) and [bug 3203](bug-3203-lists-hide-what-a-device-lacks.md) left it.

A tablet moves to a sponsor who is then revoked. Its old admin loses her store, and catches up. Cut-off facts do not travel, so she lacks what a compacted device does. Yet `later-keys` was empty and complete, and her lists had no `gap`.

**Cause.** Only a rebuilt store doubted.

**Fix.** A store now also doubts if it holds nothing that a fallen admin signed, and had her revocation as soon as her enrollment, or from an earlier store (`Trust::may_lack_cut_off`). That covers a wipe, a late join and a compacted store's snapshot, and stores nothing.

**Tests.** `test_nor_if_a_wipe_did` and the two after it, in `test_lacking_facts.py`.

**Cost.** No refusal. Every device that joined after an admin's fall gives its lists a `gap` for good, and each `revoke` there says that there may be a new key. Each list makes a few lookups for each revoked admin.

**What is left.** A device that knew the sponsor, and was away from the move until the fall, still calls its lists complete. It holds the same facts, in the same order, as if the tablet had never moved. To doubt there would make every device doubt, with none left to ask. The missing key is cut off. If a handover brings it back within 30 days with the word on its move, [the revoker is told](bug-4461-the-log-does-not-show-who-knew.md). The marked test is `test_and_one_that_was_away_between_the_move_and_the_fall`.

**An independent check** ran late joiners after a revocation by a root, by a paper and from an urgent bundle: each doubted. A device that was enrolled below the fallen admin, and first caught up after its rescue, did not: it knew the sponsor from its own chain. One more cost: if an admin enrolls and revokes another between two meetings, every other device doubts, even a root, for as long as the first is trusted.

## Every device doubts

**Fixed.** The doubt that was rejected above is true: no device, not even her revoker, knows that it had all that an admin signed before she was revoked.
So a list has the gap `cut_off` on every device once an admin whose scope overlaps the list's is revoked, and `later-keys` is never complete once any admin is. The guess from the order of the log is deleted, with `View::came_no_later`.

The marked test passes unchanged. `test_whoever_caught_up_after_an_admin_fell_…` demanded no gap on the root and on an admin who was present. It now demands the gap on all three devices in the fallen admin's scope, and none in another.

Cost: no refusal. After the first revocation of an admin, each `revoke` says for good that the device may have a new key, and the note no longer tells which device knows more. That is a loss: a note that always shows is soon overlooked.

## The warning is narrowed

An independent check took that loss back. `later-keys` stays incomplete, and `lacks_only_cut_off` says when a revoked admin is the only reason. `revoke` and the console then give no warning. They still give it on a device that is partial, has not caught up, or had too much to read.

A key that is missing for that reason alone is cut off, so no device that holds the admin's revocation trusts it. A handover copies the word on the move together with the enrollment, and a device whose live sponsors have no such word publishes its own. So a key that comes back is named like any other, and its revoker is told for 30 days.

| option | why not |
| --- | --- |
| warn only if the revoked admin's scope overlaps the key's | A device can move to any scope |
| warn only if the admin was revoked after the key was enrolled | It guesses from the order of the log again, and would still warn of every key that is older than the latest such revocation |
| a calmer sentence on every `revoke` | It is still always there, and there is nothing that the reader can do about it |

Cost: if a handover brings such a key back more than 30 days after the old key's revocation, the revoker has had no hint. `later-keys` then names it.

Test: `test_the_revocation_of_an_admin_makes_only_a_partial_device_warn_of_new_keys`. Three tests compared the reply with one complete reply, so that any new field would have satisfied them. They now read `is_complete`.
