# Bug 12450: a lost list of awaited revocations, after a subtree has got room without a raise

Status: open (wrong yes). **Revocations that a full subtree had no room for, a larger allowance in the settings, and a failing disk.** If the device loses its list of those revocations, it refuses about the keys of each subtree that is nearly full or has been raised, for one period with room. It misses a subtree that has got room through the settings or a compaction, and trusts those keys until a peer brings the revocations. After making room, let the device finish a meeting with a peer that has them.

**Found by** reading, during the fix of [bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md).

**Cause.** The store does not record that a subtree has been full, so the device goes by how full it is now. The same holds if the rest of the store has grown by a third, and the allowance with it. And the wait that stands in for the list ends after a period, even if the list had verified revocations, which it never gives up.

**Not fixed.** To wait in every large subtree would stop most keys of a large network for a period, after damage to one file. A durable record of full subtrees would be a further file on the same failing disk.

**Test.** `nor_if_the_settings_have_made_room` in `meetings/same_facts/no_room/lost_list.rs` is marked.
