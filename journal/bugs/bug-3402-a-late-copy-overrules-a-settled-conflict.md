# Bug 3402: `handover recover` restores an edit that its admin had settled against

**Found by** an independent check of late copies. **Open.**

Omar's addition of b conflicts with alma's edit. She settles that with `roster sign`, without b, and is cut off. Her recovery keeps b. The plan lists him, but does not dispute him. The fix of [bug 2776](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) bred that. Likewise it drops a member whom omar had removed and she had kept, which is older. `roster remove` or `roster add` mends either.

Her list does not differ from the one in force in that member, so no edit names him. The facts then look as if she had never heard of omar's edit, as in bugs 2751 and 2776.

Two fixes are left, and neither was tried. Settling could sign an edit for each member in whom the lists differ. Or every change of the other side below her latest version could be disputed, which asks many more questions.

Test: `test_she_settled_a_conflict_against_the_successors_addition`, which is marked.
