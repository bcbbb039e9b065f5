# Bug 1521: one full subtree silenced every rebooted coordinator

Status: fixed

After a boot, a coordinator signed no bulletin while any key below it was a suspect. Each witness is one until a *complete* meeting with another, and no meeting is complete while a thief's subtree is full, in whatever region.
So the coordinator answered for its teams, but gave them no date, and a depot with `news_within` would have refused them all. That breaks promise 11.

It now waits only for a meeting with another witness that ran to its end. A suspect for which that gave no second word, by the rule for answers, is listed. That is a thief's puppet in the full subtree, which could otherwise keep it waiting for ever.

The test is `a_thiefs_full_subtree_takes_the_bulletin_from_no_other_team`.
