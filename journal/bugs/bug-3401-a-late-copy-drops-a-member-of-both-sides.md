# Bug 3401: `handover recover` shut out a member whom both sides listed

Status: fixed

**Found by** an independent check of late copies. **Fixed.** The fix of [bug 2770](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) bred it.

Alma's removal of x conflicted with omar's edit. She settled that with `roster sign`, and kept x. The roster in force still listed him, so no edit added him, and her recovery dropped him unasked.

A member whom her latest roster lists in spite of her own removal is now disputed, which costs one question.

Test: `test_she_settled_a_conflict_against_her_own_removal`.
