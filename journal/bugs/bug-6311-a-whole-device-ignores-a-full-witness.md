# Bug 6311: a whole device that is behind ignores its witness's word that a subtree is full

Status: open (wrong yes). A subtree has used up its allowance at a witness, which has therefore declined a roster that removes a member. A whole device that is far behind holds too little of that subtree to see that it is full. If a meeting that is cut settles that team's latest rosters, the device can allow the member on that witness's word. Raise the allowance or revoke the thief, and revoke a member who must stay out.

**Found by** reading, while [heads](../decisions/heads.md) were built. No fix bred it. It has not been reproduced, and no fix was tried.

A whole device takes no notice of `NoRoom`, since it measures each subtree for itself. A device that is behind cannot do that. An answer that rests on heads is safe, because the witness names its full subtrees as unlisted. An agreement by the ordinary search has no such guard.
