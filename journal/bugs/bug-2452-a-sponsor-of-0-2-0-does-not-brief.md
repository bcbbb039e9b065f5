# Bug 2452: a sponsor of release 0.2.0 briefs no new device in short meetings

Status: open (stall). If a new device's sponsor runs release 0.2.0 and holds unattached revocations, the new device must meet that sponsor again after each restart before it answers. That ends once one of their meetings has run to its end, or the sponsor is upgraded.

**Found by** an independent check of the fix of [bug 2051](bug-2051-a-briefing-without-orphans.md), which bred it. **Partly fixed.**

With 16 orphans among 40,000 facts, a new phone still refused with `not_caught_up` after 30 meetings of 3 s, whichever side dialed. A phone of 0.2.0 answers after one. Nearly every fleet has some orphans.

**Cause.** A briefing waits for the sponsor's orphans, and that release swaps them only once all else has been asked about.

**Fix.** That of [bug 2453](bug-2453-a-thiefs-orphans-delay-briefings.md). With a real sponsor of 0.2.0 the phone answers after one meeting, whichever side dials, also beside 5,000 orphans.

**What is left.** It is still not briefed, so it needs that sponsor again after each restart and once in each period. A finished meeting ends that, and so does upgrading the sponsor. To count other witnesses without the sponsor's orphans brings bug 2051 back. A new device that leads could spend the first usual round early, but none would be left for what changes during the last one. One that follows can begin no round.

The marked test is `a_new_device_swaps_unattached_revocations_early_with_a_sponsor_of_release_0_2_0`. It is a unit test of the leader's side, and runs no program of that release.
