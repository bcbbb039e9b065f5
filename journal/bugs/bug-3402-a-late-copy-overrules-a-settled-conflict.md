# Bug 3402: `handover recover` restores an edit that its admin had settled against

Status: fixed

**Found by** an independent check of late copies. **Fixed.**

Omar's addition of b conflicts with alma's edit. She settles that with `roster sign`, without b, and is cut off. Her recovery keeps b. The plan lists him, but does not dispute him. The fix of [bug 2776](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) bred that. Likewise it drops a member whom omar had removed and she had kept, which is older. `roster remove` or `roster add` mends either.

Her list does not differ from the one in force in that member, so no edit names him. The facts then look as if she had never heard of omar's edit, as in bugs 2751 and 2776.

The recovery took a lower version's change for one that the higher list had missed. That guess is gone. A difference between her last list and the one in force is now disputed, unless the change has the other list's version or a higher one, so that its signer cannot have seen it. The rule is the same for both sides, and for additions and removals. It also ends [bug 3400](bug-3400-a-late-copy-undoes-an-unheard-removal.md).

Having a settlement sign an edit for each member was not built: 0.2.0 has signed settlements without one.

Tests: the two `test_she_settled_a_conflict_against_the_successors_...`. Five older tests have the facts of this bug, and required the guess. They now give the person's decision, and require the same members.

Cost: one more question for each member whom one side changed below the other's last version. A script that gives no decision is refused. A team that only one side has changed, from the other's last list, gets no new question.
