# Bug 11911: beside thieves who have filled their allowances, a few short meetings are cut

Status: open (stall). Beside stolen tablets and admins that have filled their allowances, a few meetings of 3 s are cut before their honest facts have crossed. The device then refuses about keys that it should deny. Revoke the stolen keys, and meet again.

**Found by** runs of the lab on release 0.3.0. No script was kept.

**Cause.** It was not traced. It may be that of [bug 11910](bug-11910-three-floods-cut-a-meeting.md).

**Not fixed.** No fix has been attempted yet.
