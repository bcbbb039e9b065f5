# Bug 3443: a backlog and then a restart kept a team's news off the radio

Status: fixed

**Found by** [an independent check of the radio's news](../checks/check-of-the-radios-news.md), on real daemons. **Fixed.** The fix of bug 3270 left it.

One meeting brought a station six new revocations and 600 old ones, and it restarted before its modem was on. A depot went on trusting three of the six.

**Cause.** A start took all that it read as sent, and cut it to the shared places.

**Fix.** That cut is gone. Each of the last 1,024 is sent once, and earlier ones are still left to meetings.

**Test.** `a_teams_news_outlasts_a_backlog_and_then_a_restart`.

**Cost.** A start sends up to 1,280 revocations once, and not 576.
