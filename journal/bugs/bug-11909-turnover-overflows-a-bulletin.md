# Bug 11909: a large region's turnover overflows its bulletin

Status: open (stall). In a region of about 1,000 teams whose admins have each revoked five devices or more, a bulletin cannot clear all honest members. A depot that sets `news_within` refuses some of them as `no_recent_news`, however new the bulletin is. That gets worse with each revocation. Divide the region among more coordinators, or leave `news_within` off.

**Found by** an independent check of the limits, on real daemons of release 0.3.0.

A depot refused 226 of 1,000 honest members. With four revocations for each admin it refused none. This is a wider case of [bug 6504](bug-6504-a-crowded-teams-newcomers-wait.md), whose cure does not help here.

**Cause.** In `revoked_members_below`, a team's share of the bulletin is four names. With more, its admin is listed in their place, and a voucher for one member takes four names too.

**Not fixed.** No fix has been attempted yet. A bulletin could have several parts, or grow with the live members below its signer.

**Test.** `test_its_bulletin_clears_all_members` in `processes/converging/test_turnover.py` is marked.
