# Bug 11913: awaited revocations are forgotten if their list is lost

Status: open (wrong yes). **Revocations that a full subtree had no room for, and a failing disk.** The device keeps a list of those, and refuses about their keys. It forgets them if it is killed before any disk has taken the list, or if neither copy can be read at a start. After the allowance is raised, it then trusts those keys until a peer brings the revocations. After a raise, let the device finish a meeting with a peer that has them.

**Found by** reading, during the fixes of [bug 2200](bug-2200-the-awaited-list-is-not-written-again.md) and [bug 11104](bug-11104-a-damaged-list-counts-as-empty.md). None of those revocations was acknowledged.

**Cause.** An unreadable list opens the gap, which stops answers about teams, but not about keys. A list that was never written leaves no trace of them.

**Not fixed.** No fix has been attempted yet.

**Test.** `test_no_copy_of_the_list_can_be_read` in `processes/right_roster/test_after_a_full_subtree.py` is marked. The kill has no test.
