# Bug 11911: beside thieves who have filled their allowances, a few short meetings are cut

Status: open (stall). Beside stolen tablets and admins that have filled their allowances, a few meetings of 3 s were cut before their honest facts had crossed. The device then refuses about keys that it should deny. It has not been seen since the search was changed, but those runs were not repeated. Revoke the stolen keys, and meet again.

**Found by** runs of the lab on release 0.3.0. No script was kept.

**Cause.** It may be that of [bug 11910](bug-11910-three-floods-cut-a-meeting.md), which is mostly fixed.

**Staged** in virtual time after that fix, with allowances of 300 KB for a team and seven shapes of flood. 300 honest facts crossed within 1.1 s beside three thieves, and within 1.6 s beside ten. With 3 MB and three thieves they took 1.2 s at most. Whether those meetings would have ended within 3 s was not measured, and a denial needs that.

Beside ten full subtrees, the probes and accounts take about as many bytes as the 300 facts.
