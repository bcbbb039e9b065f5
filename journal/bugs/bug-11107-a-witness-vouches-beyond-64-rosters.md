# Bug 11107: a witness that awaited over 64 rosters vouched for the others

Status: fixed.

**Found by** an independent check of the store and a review of the code, by reading. The manual's list of caps admitted it.

A device can await 8,192 rosters, but told a peer of only 64. For the other teams the peer counted it as a witness. The list of full subtrees was cut at 64 too, by the sender and again by the receiver.

**Fix.** The 64 places are shared down the tree. A subtree with more rosters than its share is reported as one missing admin of those teams' common scope, which release 0.3.0 understands. Too many full subtrees are reported by a wider one, and the receiver keeps all that it is told.

**Test.** `library/store/faults/lost_rosters/told.rs`. Over 64 full subtrees have no test of their own.

**Cost.** Such a witness counts for no team of that scope, even one whose roster it has. A thief widens only the entry for her own subtree.
