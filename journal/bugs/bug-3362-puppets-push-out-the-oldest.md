# Bug 3362: after a wipe, a thief's puppets pushed the oldest revocations out of the offer

Status: fixed

**Found by** an independent check of what crosses in meetings. **Fixed.** The fix of bug 3101 bred it.

Of 400 stolen tablets below a fallen coordinator, 180 crossed in three complete meetings, where all had before. Keys that have revoked others took turns with the oldest, and a thief can make such keys.

They now take turns with the latest. The test is `a_thiefs_later_puppets_push_none_of_the_oldest_out`, and the case on real processes passes again. Nobody else has tried to break this correction.
