# Bug 569: a handover flags a conflict that the successor had settled

Status: open (cost). After a handover, `status` can flag a roster conflict again that the successor had already settled. No answer changes. Signing the same roster once more clears the flag.

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** One fix was in place and was taken out. Three more were weighed, and not built.

## How it showed

The leaver's last roster was in conflict with one of the successor's, who settled that with a higher version. After the handover `status` flagged it again. No verdict changed. That happened before the fix too.

## Cause

The leaver's roster is copied, since [bug 561](bug-561-the-successors-list-wins-an-old-conflict.md) also if it is not her latest. So one key has signed both lists, and its own higher version does not settle that.

## Why it stays open

- **Leave that roster out.** The code did so until bug 561: the successor's list then wins the old conflict, which changes a verdict.
- **Have the successor say that it is a copy.** A device that joins later holds only what his key has signed. His thief can sign all of that too, and would so clear the flag on a double signing of its own.
- **Look for the leaver's original.** It is cut off, so a device that has compacted or joined later lacks it, and devices would flag differently.
- **Carry the leaver's signature and her chain with the copy.** That could work, so the bug is not forced. It needs a new kind of fact, and a rule that believes a revoked key.

A false flag changes no verdict, and a higher version by any admin who is not below the successor clears it.

## Test

`test_a_conflict_with_the_leaver…` in `test_handover_limits.py` and `a_settled_conflict_with_the_successor…` in `handover_history.rs` are expected to fail.

## Since then

The copy beside the successor's own list is [just what his thief would sign](../decisions/whole-handovers.md#what-is-left). An admin above him can now clear the flag by signing the list unchanged.

## Measured

A leaver handed over 24 teams on real daemons of `215e0d4c`. Eight had no conflict, eight a settled one with a root, and eight a settled one with the successor. Just the last eight were flagged, and none of 72 answers changed.
One unchanged roster for each cleared them: 8 facts, which crossed in a meeting of 5,082 bytes. How often real admins have such a conflict is not known.

## The two histories

A device that joins after the leaver's revocation holds two lists of one version, and a higher version, all signed by the successor.

1. One list is his copy of the leaver's, and the conflict was settled honestly.
2. His thief signed both lists, and then the higher one to clear the flag.

So dropping this flag reopens [bug 25](bug-25-conflicts-hidden-from-the-status.md) for every admin. Carrying the leaver's signature needs a new kind of fact, and would mend no handover that 0.2.0 has made.

## A check of that argument

The two histories do leave a later device the same facts. So with today's facts the flag must stay, or a thief clears its own. It proves no more than that: the leaver's signature could be carried in new handovers, so the bug is forced only for those already made. Neither history stops anybody, and no answer is wrong.
