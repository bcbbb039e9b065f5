# Bug 13420: the roster of an admin who was reported as revoked still gives a yes

Status: fixed.

**Found by** an independent check of the changes to meetings, on real daemons.

**How it showed.** A coordinator had revoked a stolen admin, whose roster added a tablet to her team. The coordinator's meeting with a gate was cut after her report. The gate refused the admin as `not_agreed`, but allowed the tablet on that admin's roster alone, in 9 cuts of 9. That breaks promise 4, and limit A does not excuse it.

**Cause.** Reports were held against the chain of the key that was asked about, and not against the signers of rosters.

**Bred by a fix?** Release 0.3.0 has it too. The second narrowing of [bug 12672](bug-12672-an-early-cut-refuses-all-below-a-root.md) widened it from 4 of those 9 cuts, since the refusal of all the coordinator's keys had covered the tablet.

**Fix.** Reports now count against each live signer of the roster in force, or of a conflicting version above it (`freshness/support.rs`). The question is refused as `not_agreed`, with the reported key. The roster in force still counts if it is also the latest of another admin who gets a yes. A report counts only from a peer above the key, who could as well revoke it. So a false one stops only teams that admins below that peer decide.

**Cost.** After such a cut, the team's verdicts, its roster and the signing of its next roster are refused until the next meeting with any witness. So are they during a meeting, from the report until the revocation has crossed. Where a digest stands for all of a sponsor's keys, that holds for each team whose roster one of them has signed. So what is left of bug 12672 now stops those teams' rosters and denials too. While any report stands, each question about a team takes one more pass over that team's signers.

**Tests.** `thieves/witnesses/reported_signers.rs`. The simulator's judge and the history checker allow the refusal only if the reported key is on the chain of a live roster of the asked team, from the version in force up. They do not demand the answer where another admin has signed the same list. One of the tests does.
