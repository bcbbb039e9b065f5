# Bug 11104: a damaged list of awaited facts counted as empty

Status: fixed.

**Found by** a review of the code. No fix bred it.

If no copy of the file `awaited` could be read at a start, the device went on as if it lacked nothing, and answered from older rosters.

**Fix.** That opens the gap, as an unreadable file of the gap does. An empty list now has no file, so that damage to it costs nothing.

**Test.** The tests of a damaged and an empty list in `meetings/same_facts/no_room/causes.rs`.

**Cost.** All teams are refused for one period, or until the operator's declaration.

**What is left.** The gap stops no answer about keys. So revocations that a full subtree had no room for were still forgotten if no copy of the list can be read or written, as bug 2200 says. That was [bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md).
