# Bug 3270: in an old network, the radio never sent most of a team's new revocations

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

130 teams had each lost two tablets, and one team revoked six more. A depot in reach went on trusting three or four of them if the sender had restarted before its modem was on, or had lately caught up on the old ones.

**Cause.** [Bug 274's fix](bug-274-old-revocations-push-a-crate-off-the-radio.md) left two gaps. A start took over only the store's list, which never ages. And the news was cut to 256 by fair share alone, so old revocations that had just arrived pushed out unsent ones for good.

**Fix.** A start reads the latest revocations as any turn does. Besides the 256 shared places, the last 64 to arrive stay, and those that have not been sent at all share 1,024. Recency alone would not do: a thief decides what is recent, and a meeting brings the newest revocations first.

**Tests.** `in_an_old_network_a_teams_news_outlasts_a_restart` and `a_backlog_of_old_revocations_pushes_out_no_news_…`.

**Cost.** A start sends up to 576 revocations once, and not 256 (more since [bug 3443](bug-3443-a-backlog-and-a-restart-bury-news.md)). A backlog or a flood can hold 1,344 timers and not 512, and still gets only its subtree's turns. The radio still reads only the last 1,024 at a start or in one turn, and nothing records what was sent before a start, so news that is buried deeper than these bounds is left to meetings.
