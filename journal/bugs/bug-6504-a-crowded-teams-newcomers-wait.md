# Bug 6504: in a crowded team, a new member waits for the next bulletin, and a subkey gets no date

Status: open (stall). If one admin has revoked thousands of devices, a bulletin cannot clear all her remaining keys. A depot that sets `news_within` then refuses her new members until the next bulletin. It always refuses her members' subkeys, and any members beyond about 950. Give each intake of volunteers its own sponsor, and revoke only that sponsor.

It is what is left of [bug 6503](bug-6503-an-overflow-refuses-honest-members.md), found by reading. A [voucher](../decisions/vouchers.md) names one chain that the signer knows. Clearing any other chain there would also clear a revoked key that a stolen admin has enrolled again.

Vouchers for subkeys were not built: they are replaced too often for a list that is signed twice a day. A Bloom filter of the revoked keys would serve most newcomers and subkeys, up to some tens of thousands of revocations.

The fix of [bug 11909](bug-11909-turnover-overflows-a-bulletin.md) does not change this case. One admin's subtree still has at most 4,096 names, since a thief can fill whatever it has. [A bulletin in parts](bug-12801-turnover-beyond-one-fact.md) would not have helped either.

**Test.** `meetings/witnesses/crowded_teams.rs` is marked. Beside 4,200 revoked devices, the members have dates, but a subkey and a newcomer have none. The control has 20. The members beyond about 950 have no test.
