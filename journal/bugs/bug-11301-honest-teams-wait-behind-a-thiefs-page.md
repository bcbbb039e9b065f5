# Bug 11301: honest teams wait behind a thief's page of heads

Status: fixed.

**Found by** an independent check of meetings. A stolen team admin signed 1,000 large rosters. A restarted phone that held every honest head refused about 900 teams after five standard meetings.

**Cause.** After a sketch the pages list only the heads that differ, but still divide all addresses. So the thief's last page also spanned every subtree behind hers, and was asked for last.

**Fix.** A subtree with a page's worth of heads gets pages of its own (`meeting/heads/paging.rs`). The pages around them match at once. A page of release 0.3.0 that spans several regions does not count as late.

**A wrong guess.** The first version cut pages only around heads beyond their even share. In a network of 24 teams a thief's share is 1,365 heads, and the test showed the same wait with 768. At a team's depth all heads now count.

**Test.** `no_honest_team_waits_behind_a_page_of_a_thiefs`.

**Cost.** No further refusal. Up to three more pages in an index for each such subtree, which can cost a round trip.
