# Bug 5420: a second burst of late facts left the first one's subtree unsettled at the caller

Status: fixed

**Found by** an independent check of the fix of [bug 1770](bug-1770-two-meetings-at-once.md), which bred it. **Fixed.**

Two real daemons met through a proxy, and bursts of 150 revoked keys reached either side at random flights. In 9 of about 590 meetings the caller ended with "some facts could not be reconciled", mostly while the listener had settled everything. Two bursts were enough. No answer was wrong, but that reason does not earn the schedule's free retry.

**The cause.** The leader's word that it takes subtrees up waits in the follower's queue. If another subtree was left out meanwhile, the follower dropped that word altogether. So it ignored the new `Agreed` for the first subtree, and the leader never asked again.

**The fix.** The follower keeps out only what was left out after that word. An exchange that resumes after a suspension no longer counts a waiting word twice; that part comes from reading, and has no test.
After a third burst, the follower may have taken up a subtree that the leader still leaves out. So an unfinished meeting that has taken any up gives the reason "too much changed".

**Tests.** `also_if_a_second_burst_comes_just_as_the_first_is_taken_up` failed before. `too_many_changes_stay_the_obstacle_until_what_was_taken_up_is_agreed` covers the reason. The same load then showed it in none of 713 meetings.

**Cost.** No byte, and no refusal.
