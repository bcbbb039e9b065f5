# Bug 11502: the judge let no cut meeting catch a whole device up

Status: fixed.

**Found by** [repeating the history checker's short run](../checks/repeating-the-real-run.md), once in 96 fleets. The product was right.

**How it showed.** A wiped device said that it had caught up, after a meeting that it had reported as cut. It lacked only rosters of a full subtree. Real daemons do the same whenever the link goes within the last few hundred bytes of a meeting with a witness that holds a full subtree.

**Cause.** Beside a full subtree, a meeting ends with a survey of the trusted keys there, and its report is `cut` until that is over. The report is also `cut` while this side owes a fact that it got during the meeting. The device catches up before either, once all else is agreed and the orphans have crossed. The judge went by the report, and the manual said that the meeting must run to its end.

**Why the product does not wait.** A thief decides how long the survey is, so he could keep a wiped device from answering about anybody. The agreement leaves the full subtree out, so it gives no yes there.

**Fix.** The manual says what must have crossed. The judge accepts such a catch-up only if the report names the link and a witness, a subtree can have been full or a late fact owed, and the device is seen to hold all that its peer held outside those subtrees, and to know every key that the peer knew to be revoked. That is more than it asks after a partial meeting. An earlier attempt had rested on the report's empty `unsettled`, which every cut meeting has, and was rejected.

**Test.** `CutBesideAFullSubtree` in the checker's `test_cut_late.py`.
