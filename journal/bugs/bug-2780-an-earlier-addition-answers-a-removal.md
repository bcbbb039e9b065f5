# Bug 2780: `handover recover` lets a colleague's earlier addition undo a removal

Status: fixed

**Found by** an independent check of the corrections to the tools. **Fixed.**

The fix of [bug 2774](bug-2774-a-late-copy-ignores-a-colleagues-addition.md) bred it, and names it as a cost. Release 0.2.0 has it too, and the fix of bug 2751 had closed it.

Bea takes x off and puts him back, at versions 2 and 3. The root then removes him at version 2. Alma meets the root, then bea, and edits on. Once both are cut off x is denied, and alma's recovery has him allowed. Nobody who knew of the root's removal added him. The plan lists him, with its general LOOK.

`Removals::is_undone_by` takes the order in alma's log for what bea knew. Asking also that a colleague's addition be dated no earlier than the removal would narrow it. That was not tried.

Marked test: `test_a_colleague_put_him_back_before_the_removal`.

It was ended by undoing [the fix that bred it](bug-2770-removals-by-date.patch), and its test is no longer marked. The cost is that bugs 2770 and 2774 are open again.
