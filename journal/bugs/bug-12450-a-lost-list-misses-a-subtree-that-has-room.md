# Bug 12450: a lost list of awaited revocations, after a subtree has got room without a raise

Status: open (wrong yes). **Revocations that a full subtree had no room for, and damage to both folders.** If the device loses its list of those revocations, it refuses about the keys of each subtree that it knows to have been nearly full, but only for one period with room. After that it trusts those keys, until a peer brings the revocations. After making room, let the device finish a meeting with a peer that has them.

**Found by** reading, during the fix of [bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md).

**Cause.** The store does not record that a subtree has been full, so the device goes by how full it is now. The same holds if the rest of the store has grown by a third, and the allowance with it. And the wait that stands in for the list ends after a period, even if the list had verified revocations, which it never gives up.

**Narrowed.** The manifest already lists the subtrees that have neared their allowances, for the warnings. A lost list now waits in those too, and they keep their places after they have got room, unless 32 others need them. That takes no further file. The cost is a period of refusals for the keys of such a subtree, after the loss of both copies of the list.

**Left.** The wait ends after a period. With the list, the device has lost the names, and a wait without end would stop every key of each subtree that was ever nearly full. A store that is replaced at the same time has only its snapshot's list of subtrees.

**Tests.** `nor_if_the_settings_have_made_room` in `meetings/same_facts/no_room/lost_list.rs` has lost its mark. `nor_a_period_later` is marked.
