# Bug 12801: a region's turnover beyond one fact still overflows its bulletin

Status: open (stall). Once the live admins of a region have revoked about 8,000 devices in all, or 7,000 if many admins have left, its bulletin cannot clear all honest members. A depot that sets `news_within` refuses some of them as `no_recent_news`, however new the bulletin is. Divide the region among more coordinators, or leave `news_within` off.

It is what is left of [bug 11909](bug-11909-turnover-overflows-a-bulletin.md). With nine revocations for each of 1,000 admins, a real depot refused 202 of 1,000 members. A region of 16,000 devices that replaces a fifth of them each year gets there in about two and a half years.

**Tried: a bulletin in parts** ([the patch](bug-12801-bulletins-in-parts.patch), against the code before the fix of 11909). A coordinator signs up to eight ordinary bulletins with one date. Each lists in detail the teams whose keys begin with a byte in its range, and only the admin of every other team. So release 0.3.0 can take one for the whole, and clears fewer keys. The range lies in the salt, so that a part which comes alone hides no other team's older date.

Its four tests passed. With sixteen revocations for each of 1,000 admins, a real depot allowed 999 of 1,000 members, in one run. The one refusal was not traced.

A review rejected it. It puts a second format inside a field of a frozen fact, for good, and a thief can choose keys that fall in one range. By arithmetic it also costs about 96 KB twice a day in that region, on every device, although `news_within` is off by default.

**Not built: a digest of each team's revocations.** Its size would not grow with turnover. But a depot that knows one revocation more than the signer would refuse that team until the next bulletin.

**Test.** `a_turnover_beyond_one_fact_takes_no_teams_date` in `meetings/witnesses/bulletin_room.rs` is marked.
