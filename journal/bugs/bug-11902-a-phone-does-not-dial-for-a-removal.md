# Bug 11902: a partial device does not dial its peers for another scope's removal

Status: fixed.

**Found by** an independent check of the clients, on real daemons of release 0.3.0.

A driver that kept the north was handed a southern removal. Its depot allowed the member for 61 s more. With a driver that kept everything it was 2 s, and the manual promises 12 s.

**Cause.** `LatestDecisions::note` took the `RosterEdit` for the news. Of other scopes, a partial device gets only the roster. So does a whole device that gets the roster from it, and that did not hurry it either.

**Fix.** On any device, a signer's highest roster counts as a decision unless it has the same members as her version before. The indexer makes that comparison anyway, to tell removals from other rosters.

**Test.** `a_roster_without_its_edit_is_hurried_if_it_changes_the_members` in `radio_budget.rs`.

**Cost.** A phone now dials for other scopes' changes as a whole device does, within the same daily quota. No answer is refused that was not before.
