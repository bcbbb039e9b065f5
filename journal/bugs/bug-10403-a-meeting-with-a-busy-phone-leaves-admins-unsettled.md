# Bug 10403: a meeting with a busy partial device leaves some admins' subtrees unsettled

Status: open (stall). **A meeting that must be repeated.** Rarely, a meeting between a device with `keep` and a whole device runs to its end, and reports that some facts could not be reconciled, although nothing is full and the link has held. The report names the subtrees. Meet again. The cause is not known, and there is no test.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in four meetings of the parts `handovers` and `phones_mixed`. The contract's judge files it under promises 2 and 9. The report was true, and no answer was wrong.

In three of them a whole device of release 0.2.0 dialed a phone that had been wiped in the last half minute, and was moving hundreds of facts in other meetings. Twice the admins above the phone's teams were left unsettled, and once another key. In the fourth, a phone dialed a whole device of this release during a handover, and the subtrees of two of the handover's keys were left unsettled.

**A guess that was not confirmed:** the spans that the phone keeps change while the meeting runs. In 56 staged meetings the link was held, and the phone meanwhile got a new admin or 200 heads from a third device. All 56 were settled.
