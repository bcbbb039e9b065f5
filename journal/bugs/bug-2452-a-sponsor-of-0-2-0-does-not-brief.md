# Bug 2452: a sponsor of release 0.2.0 briefs no new device in short meetings

**Found by** an independent check of the fix of [bug 2051](bug-2051-a-briefing-without-orphans.md), which bred it. **Open.**

With 16 orphans among 40,000 facts, a new phone still refused with `not_caught_up` after 30 meetings of 3 s, whichever side dialed. A phone of 0.2.0 answers after one. Nearly every fleet has some orphans.

**Cause.** A briefing waits for the sponsor's orphans, and that release swaps them only once all else has been asked about.

A finished meeting cures it, and so does upgrading the sponsor. The refusal names both, which is no fix.

None was tried. To count such a sponsor without its orphans brings bug 2051 back. A new device that leads could spend the first usual round early, but none would be left for what changes during the last one. One that follows can begin no round.

The marked test is `a_new_device_swaps_orphans_early_with_a_sponsor_of_release_0_2_0`. It is a unit test of the leader's side, and runs no program of that release.
