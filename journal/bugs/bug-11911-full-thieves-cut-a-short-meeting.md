# Bug 11911: beside thieves who have filled their allowances, a few short meetings are cut

Status: open (stall). Beside stolen tablets and admins that have filled their allowances, a few meetings of 3 s were cut before their honest facts had crossed. The device then refuses about keys that it should deny. Since the search was changed, that has been seen only beside ten or more thieves. Revoke the stolen keys, and meet again.

**Found by** runs of the lab on release 0.3.0. No script was kept.

**Cause.** It may be that of [bug 11910](bug-11910-three-floods-cut-a-meeting.md), which is mostly fixed.

**Staged** in virtual time after that fix, with allowances of 300 KB for a team and seven shapes of flood. 300 honest facts crossed within 1.1 s beside three thieves, and within 1.6 s beside ten. With 3 MB and three thieves they took 1.2 s at most. Whether those meetings would have ended within 3 s was not measured, and a denial needs that.

Beside ten full subtrees, the probes and accounts take about as many bytes as the 300 facts.

**Staged again,** with allowances of 100 KB for a team and 60 KB for a tablet, and 300 honest facts in meetings of 3 s. Most meetings beside ten thieves were cut, and some beside three. Honest facts stayed behind in 2 of 44 meetings. In both, ten thieves had enrolled and revoked keys, and had filled the two devices with different facts. The next meeting left none of its own honest facts behind. The one denial that was asked for, of another team's member, was given each time.

**Test.** `meetings/bounded_floods/full_thieves.rs` is marked. Beside a dozen such admins, 102 of about 300 honest facts stay behind. The control has three. The test does not show the refusal.
