# Bug 10403: a depot of release 0.2.0 reports unsettled admins after it has dialed an unconfirmed phone

Status: open (stall). A device of release 0.2.0 can report that some facts could not be reconciled, after it has dialed a device with `keep` that is not confirmed yet, as after a wipe. That takes an admin with over 24 keys in the phone's scopes. Nothing that the phone keeps is missing. Let the phone meet an independent witness, or upgrade the old device. One such report between two devices of release 0.3.0, during a handover, is not explained. Meet again.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in four meetings of the parts `handovers` and `phones_mixed`. No answer was wrong.

In three of them a whole device of release 0.2.0 dialed a phone that had been wiped in the last half minute, and was moving hundreds of facts in other meetings. Twice the admins above the phone's teams were left unsettled, and once another key. In the fourth, a phone dialed a whole device of release 0.3.0 during a handover, and the subtrees of two of the handover's keys were left unsettled.

**Cause.** Release 0.2.0 takes a phone to keep the whole subtree of an admin with over 24 keys in its scopes, and waits for questions about all of it. So a phone that leads ends with an `Agreed` for everything, for which it does not vouch (`Keeps::closing`). An unconfirmed phone must not say that, since its peer takes each of its agreements as vouched for.

That was staged on real daemons, with the real release 0.2.0 and a coordinator who had enrolled 26 devices in the phone's team. The depot named the coordinator as unsettled in both meetings in which the phone had caught up and was unconfirmed, and in none before or after. With 5 devices it never did. The phone need not be busy, which was a wrong guess. The records of the first three meetings are gone, so they match only by their description.

**Not fixed.** The report is the old release's. The only message that would end its wait could make it rest answers on spans that nobody has compared.

**The fourth meeting is not explained.** A test now hands a handover to either side at each of the first ten flights of a meeting, and a phone and a whole device settle each time. In 3,400 seeds of the simulator's partial fleet, five reported such a meeting. Two look like [bug 12750](bug-12750-a-member-who-comes-behind-the-summary.md), between two phones. In the others both sides named one key, which was flooding. Those three were not traced.

**Test.** `test_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe` is marked.
