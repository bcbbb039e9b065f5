# Bug 6503: a bulletin that overflowed refused an admin's honest members

Status: fixed

**Found by** an independent check on real daemons. After 4,200 revocations under one admin, every bulletin listed her in their place, and `--news-within` refused her whole team for good. 160 volunteers a fortnight reach that in a year.

**Fix.** The share of the list that her revoked keys did not fit now holds vouchers for her other members. [The decision](../decisions/vouchers.md) has the options, and [bug 6504](bug-6504-a-crowded-teams-newcomers-wait.md) what they do not cover.

**Tests.** `an_admin_with_more_revocations_than_a_bulletin_lists_keeps_the_dates_of_her_members` and those beside it, and `a_suspect_in_a_crowded_team_gets_no_voucher`.
