# Bug 2777: two admins who recover at once undo a removal that both hold

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.**

Release 0.2.0 has it too. It is what remains of [bug 2754](bug-2754-a-late-copy-makes-a-conflict.md). Alma and bea each have a cut-off version 2, and the successor removes x at version 2. Both hear of that, and recover before they meet again. Each settles her conflict with a version 3 of her own. Those conflict too, so version 1 is in force, and x is allowed.

Any two conflicts in a row do that, but here the recoveries make both. A copy that never takes a live roster's version would avoid it. That changes what a late copy is, and was not tried.

Test: `test_two_recover_an_addition_unheard_of_each_other`.

## How it ended

No copy takes a live roster's version any more. So if two recoveries conflict, the roster that both had seen stays in force, or a copy that lacks all who were out. The edits of a roster that is left out are still copied, so a lost one is flagged. This also deleted the code that worked out what a conflict would put in force.

The two new versions still conflict, as any two edits made apart do, and an admin settles that. Until then their own changes may not be in force.
