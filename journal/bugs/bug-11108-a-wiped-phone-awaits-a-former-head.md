# Bug 11108: a wiped phone waited for a roster that no meeting brings

Status: fixed.

**Found by** an independent check of meetings, on real daemons. The names of rosters in the second folder bred it.

A phone had held version 1 of another scope's team, whose version 2 then came into conflict. After a wipe it awaited version 1, which no peer sends to it. Devices that caught up from it were no witnesses for any team.

**Fix.** Of a scope that it does not keep, a device awaits a roster only while it holds no higher one by that signer. It refuses below such a conflict anyway.

**Test.** `a_wiped_phone_awaits_no_former_head_below_a_conflict` in `meetings/right_roster/handed_in.rs`.

**Cost.** None.
