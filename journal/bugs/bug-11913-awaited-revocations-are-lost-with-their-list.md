# Bug 11913: awaited revocations are forgotten if their list is lost

Status: fixed.

**Found by** reading, during the fixes of [bug 2200](bug-2200-the-awaited-list-is-not-written-again.md) and [bug 11104](bug-11104-a-damaged-list-counts-as-empty.md). None of those revocations was acknowledged.

**Cause.** An unreadable list opens the gap, which stops answers about teams, but not about keys. A list that was never written leaves no trace of them.

**Fix** (`ingest/awaited/lost_list.rs`). If no disk takes a list with new revocations, the gap's marker says so. A start that finds this marker, or no readable list, awaits the revocation of any key. The first review narrows that to the subtrees that can have been full: those that are large and have been raised, and those that would be three quarters full if nothing were forgiven. So a read that fails in between ends in a refusal.

**Tests.** `meetings/same_facts/no_room/lost_list.rs`, and `test_no_copy_of_the_list_can_be_read` in `processes/right_roster/test_after_a_full_subtree.py`.

**Cost.** After such a loss, no key in those subtrees gets a yes until they have had room for one period, or the operator declares. That includes keys which the device has long held, since it no longer knows when the wait began. A thief can add only her own subtree to them. A device whose list is sound refuses nothing more.

**What is left** is [bug 12450](bug-12450-a-lost-list-misses-a-subtree-that-has-room.md).
