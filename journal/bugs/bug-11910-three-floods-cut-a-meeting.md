# Bug 11910: beside three admins' floods, a meeting is cut before its honest facts have crossed

Status: open (stall). While the floods of several stolen admins are crossing, a meeting of 8 s on the standard link can be cut with a few honest facts missing, although those need a quarter of its airtime. Revoke the stolen keys, and meet again.

**Found by** runs of the lab on release 0.3.0, twice in two runs. It also showed in one run of 0.2.0. No script was kept.

Three stolen admins signed rosters, made-up keys that enrolled further keys, and made-up revocations. Two devices differed in 1,323 honest facts, of about 240 KB. Their meeting carried 955 KB, with 4,096 junk facts and 1,299 others.

**Cause.** It was not traced. The missing facts may lie in or beside the flooded teams, as in [bug 54](bug-54-floods-hold-up-honest-facts.md).

**Not fixed.** No fix has been attempted yet.
